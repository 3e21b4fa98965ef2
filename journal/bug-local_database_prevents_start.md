# A table of a local database whose TTL, key or index reads a followed table prevents ClickHouse's start on a new mount

Severity: crash. Status: open.

- **Found by:** the fix of [the same failure in pooled databases](bug-placeholder_prevents_start.md).
- **Symptom:** Every start fails with "not loaded yet", until the table's `.sql` file is moved off the local disk.
- **Cause:** ClickHouse analyzes these expressions when it loads the table, and the followed table is a placeholder then.
  The mount does not have the definitions of a local database, so it cannot mask them.
- **Fix:** Not attempted. The placeholder would need the followed table's engine and rows; an empty `Set` would make
  `TTL ... NOT IN` delete every row.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_failed_table_loads.py::test_server_starts_with_a_local_database_whose_table_needs_a_followed_one`
