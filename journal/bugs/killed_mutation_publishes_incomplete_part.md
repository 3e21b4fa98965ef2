# A kill during a mutation publishes an incomplete part, and ClickHouse never starts again

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's plain use.
- **Symptom:** About one kill in ten left a wide part with an empty `columns.txt`, which covered its source.
- **Cause:** The `close` of `checksums.txt` committed `tmp_mut_*`, and recovery published it. A kill closes that file
  too, and a mutation writes further files after it.
- **Fix:** A mutated part is committed in its rename. Recovery drops a staged result that an earlier release has stored,
  and ClickHouse computes it again; `tests/fixtures/clickhouse_v2_killed` has one. A list of expected files could not
  prove that a part is complete.
- **Cost:** One commit per changed part, under the table's parts lock, until the early commit returned
  [with evidence](../statement-commits.md#mutations).
- **Test:** `tests/system/regressions/clickhouse_agent/test_failed_table_loads.py::test_incomplete_result_of_a_mutation_does_not_replace_its_source`
