# A writer that is replaced during RENAME DATABASE acknowledges it, although its tables keep their names

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** A writer that is replaced during RENAME DATABASE acknowledges it, although its tables keep their names.
- **Cause:** The database's definition is in the private table, so only the tables' renames are rejected.
- **Fix:** Before the rejection, the mount renames the database's definition back, which also restores the names of the
  tables that stay. That joins the same commit, and the statement fails with `EROFS`. A rename between a handover and
  the end of its demotions fails with `EAGAIN`.
- **Cost:** That refusal lasts until the queries of the demoted tables have ended.
- **Test:**
  `tests/system/regressions/filesystem/test_mount_statements.py::test_database_rename_agrees_with_the_pool_after_a_failover`,
  `tests/system/regressions/filesystem/test_mount_statements.py::test_database_rename_is_reverted_for_the_tables_that_stay`
