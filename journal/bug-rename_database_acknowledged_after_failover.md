# A writer that is replaced during RENAME DATABASE acknowledges it, although its tables keep their names

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** A writer that is replaced during RENAME DATABASE acknowledges it, although its tables keep their names.
- **Cause:** The database's definition is in the private table, so only the tables' renames are rejected.
- **Fix:** not attempted. Proposed: reject the definition with them, and restore its name.
- **Test:** `tests/system/regressions/test_mount_statements.py::test_database_rename_agrees_with_the_pool_after_a_failover`
