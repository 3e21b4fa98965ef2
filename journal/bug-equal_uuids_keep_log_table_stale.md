# A follower keeps serving a Log table whose name, definition and UUID a second writer also uses

Severity: other. Status: open.

- **Found by:** a model-run review of [the fix for MergeTree tables](bug-equal_uuids_mix_tables.md).
- **Symptom:** The table is not hidden, and queries return its last state. `/readyz?read` is 503, and
  `clickhouse-status` names the conflict. By the code, `Set` and `Join` tables behave the same.
- **Cause:** Such a table has no `format_version.txt` whose conflict would hide it, so only its reload fails.
- **Fix:** Not attempted.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_equal_table_uuids.py::test_follower_hides_a_log_table_of_two_writers_with_one_uuid`
