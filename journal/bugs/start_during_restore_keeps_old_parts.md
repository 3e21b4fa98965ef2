# A start of ClickHouse during a restore leaves the table with its earlier parts

Severity: other. Status: fixed.

- **Found by:** the model that wrote the [simulation of tables' states](../table-states.md), from one of its histories.
- **Symptom:** The restore succeeded. Queries failed with "No such file or directory" until the next restart.
- **Cause:** The start loaded the table after its unload, and before the restore's commit. The promotion took any instance with the table's UUID for current.
- **Fix:** The mount records that a restore's removals need a load too. A promotion that finds an instance which lacks such a load requests a reload, and the restore waits for that.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_agent/test_delayed_agent_statements.py::test_restore_reloads_a_table_that_a_start_has_loaded_after_its_unload`
