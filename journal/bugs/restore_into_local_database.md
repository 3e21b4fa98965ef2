# A restore into a local database commits a table that the writer never has

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The command succeeded or failed after its commit, and only followers showed the table.
- **Cause:** `prepare_databases` accepts any existing database.
- **Fix:** The plan fails with `conflict` if the member's private table defines the target's database as a
  local one.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/clickhouse_restore/test_restore_planning.py::test_restore_into_a_local_database_adds_the_table_or_fails`
