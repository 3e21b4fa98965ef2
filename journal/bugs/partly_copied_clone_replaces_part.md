# After a crash in a mutation, partly copied parts replace their sources

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's plain use.
- **Symptom:** With `always_use_copy_instead_of_hardlinks = 1`, parts that had only `checksums.txt` covered good ones,
  and every start failed.
- **Cause:** The `close` of `checksums.txt` committed `tmp_clone_*`, but a copy writes that file first.
- **Fix:** A mutated part is committed in its rename. Recovery drops a staged result that an earlier release has stored,
  and ClickHouse computes it again; `tests/fixtures/clickhouse_v2_killed` has one. A list of expected files could not
  prove that a part is complete.
- **Cost:** One commit per changed part, under the table's parts lock. Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_failed_table_loads.py::test_incomplete_result_of_a_mutation_does_not_replace_its_source`
