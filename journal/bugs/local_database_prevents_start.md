# A table of a local database with a subquery or `joinGet` of a followed table prevents ClickHouse's start on a new mount

Severity: crash. Status: fixed.

- **Found by:** the fix of [the same failure in pooled databases](placeholder_prevents_start.md).
- **Symptom:** Every start fails with "not loaded yet", until the table's `.sql` file is moved off the local disk.
- **Cause:** ClickHouse analyzes these expressions when it loads the table, and the followed table is a placeholder then.
  The mount does not have the definitions of a local database, so it cannot mask them.
- **Fix:** [Every definition passes through the mount](../local-databases.md), which masks the table as it does a pooled
  one. When no placeholder is left, the member replaces the mask by `DETACH` and `ATTACH`.
- **Cost:** The table is absent between those two statements. A database that needs the upgrade keeps the bug.
- **Test:** `tests/system/regressions/clickhouse_agent/test_failed_table_loads.py::test_server_starts_with_a_local_database_whose_table_needs_a_followed_one`
