# A table of a local database with a subquery or `joinGet` of a followed table prevents ClickHouse's start on a new mount

Severity: crash. Status: open.

- **Found by:** the fix of [the same failure in pooled databases](placeholder_prevents_start.md).
- **Symptom:** Every start fails with "not loaded yet", until the table's `.sql` file is moved off the local disk.
- **Cause:** ClickHouse analyzes these expressions when it loads the table, and the followed table is a placeholder then.
  The mount does not have the definitions of a local database, so it cannot mask them.
- **Fix:** Partial. A table with `TTL ... IN followed_table` now loads, because the placeholder's query fails in its
  analysis only within a statement, and otherwise when it is read. A subquery would need the followed table's columns,
  whose types could fail a start, and `joinGet` its engine. An empty `Join` table would answer with default values.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_failed_table_loads.py::test_server_starts_with_a_local_database_whose_table_needs_a_followed_one`,
  `tests/system/regressions/test_failed_table_loads.py::test_ttl_in_a_local_database_uses_a_followed_set_after_a_start`
