# `CREATE OR REPLACE` on the new writer fails during a promotion, but replaces the table

Severity: other. Status: fixed.

- **Found by:** an independent, model-run history of concurrent DDL beside promotions.
- **Symptom:** The statement fails with "Read-only file system", yet every server shows the new table. The old one remains as `_tmp_replace_*`.
  Release b924020 has the bug too.
- **Cause:** The member already wrote the table, but ClickHouse had not loaded it. The mount admitted the statement's `EXCHANGE`, and refused
  only its `DROP` of the old table.
- **Fix:** The checks of that `DROP` also apply to the rename of a table to a temporary name.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/clickhouse_agent/test_delayed_agent_statements.py::test_replace_of_a_promoted_table_that_is_not_loaded_yet_has_no_effect`
