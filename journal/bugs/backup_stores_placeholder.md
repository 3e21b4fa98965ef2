# A `BACKUP` just after ClickHouse's start stores a placeholder instead of its table

Severity: lost data. Status: fixed.

- **Found by:** a model-run review of [the fix for masks](backup_omits_masked_table.md).
- **Symptom:** The `BACKUP` succeeded, and had a view without rows for each followed table that was not loaded yet, and for each masked one until the agent had connected.
- **Cause:** The definition's file was the placeholder's. Cancelling the statement needs the agent, and a refused open omits the table.
- **Fix:** ClickHouse reads all definitions until two passes agree. Each open now changes a number in a placeholder's text, so the `BACKUP` waits for the table, and
  fails after `collect_metadata_timeout`. The mask of a local database's table now cancels a `BACKUP`, as the others did.
- **Cost:** The kernel does not cache those files. A server that disables `backups.compare_collected_metadata` is not protected.
- **Test:** `tests/system/regressions/clickhouse_agent/test_masked_table_statements.py::test_backup_before_the_agent_connects_waits_for_the_table`
