# A restore into a local database commits a table that the writer never has

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The command succeeded or failed after its commit, and only followers showed the table.
- **Cause:** `prepare_databases` accepts any existing database.
- **Fix:** not attempted. Refuse a local database before the commit.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_restore_planning.py::test_restore_into_a_local_database_adds_the_table_or_fails`
