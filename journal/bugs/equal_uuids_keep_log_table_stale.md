# A follower keeps serving a Log table whose name, definition and UUID a second writer also uses

Severity: other. Status: fixed.

- **Found by:** a model-run review of [the fix for MergeTree tables](equal_uuids_mix_tables.md).
- **Symptom:** The table is not hidden, and queries return its last state. `/readyz?read` is 503, and
  `clickhouse-status` names the conflict. By the code, `Set` and `Join` tables behave the same.
- **Cause:** Such a table has no `format_version.txt` whose conflict would hide it, so only its reload fails.
- **Fix:** A conflict of a data file hides the table too. Before that, the failing reload also prevented the follower's
  automatic failover of all tables, as an independent, model-run test showed: a regression of the fix for MergeTree
  tables. That needs a follower that starts during the conflict.
- **Cost:** Two equal copies are hidden, although release 91f9ec8 served them.
- **Test:** A second `CREATE` of the name now fails:
  `tests/system/regressions/clickhouse_promotion/test_equal_table_uuids.py::test_second_table_of_one_name_and_uuid_is_refused_until_the_first_is_dropped`.
  For a stored conflict, `tests/system/regressions/upgrade/test_upgraded_name_conflicts.py::test_conflicted_table_does_not_prevent_a_failover`
