# A follower mixes the rows of two writers' MergeTree tables that have the same name, definition and UUID

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** Tables with the rows (0, 1) and (0, 11, 12) read as (0, 1, 12) on a follower of both writers. Both had
  run `snapshot restore --table t --to-table copy`; an explicit `UUID` has the same effect.
- **Cause:** The agent detected a name of two writers only by different UUIDs or definitions. A copy's UUID is derived
  only from its source's UUID and its own name.
- **Fix:** The feed reports a data ref of an engine's table as conflicted if several live writers have its name, even
  with equal content. The origins of a promotion count as one writer. Every MergeTree table has `format_version.txt`,
  whose conflict hides the table. Equal definitions are no conflict, so a view that two writers define stays visible.
  Once one of the writers is dropped from the pool, its parts yield to the other's table.
- **Cost:** Two such Log, `Set` or `Join` tables are [not hidden](equal_uuids_keep_log_table_stale.md).
- **Test:** A second `CREATE` of the name now fails:
  `tests/system/regressions/clickhouse_promotion/test_equal_table_uuids.py::test_second_table_of_one_name_and_uuid_is_refused_until_the_first_is_dropped`.
  For a stored conflict, `tests/system/regressions/upgrade/test_upgraded_name_conflicts.py::test_reader_hides_a_name_until_one_writer_has_left_it`
