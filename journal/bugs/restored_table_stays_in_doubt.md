# A table stays read-only if its member restarts just after the commit of its restore

Severity: hang. Status: fixed.

- **Found by:** a model-run check with generated SQL, at seed 9100031.
- **Symptom:** The agent's `ATTACH` got `EAGAIN` until the end of the script, and the repeated restore failed.
- **Cause:** The resumed mount does not know that the table was suspended, so the parts that the restore has dropped put
  it in doubt. Only the unload of a table ended that, and ClickHouse had already unloaded it.
- **Fix:** A promotion ends the interruption of a table that ClickHouse does not have, before it loads that. A table with
  an abandoned commit stays in doubt.
- **Cost:** One more call to the mount's thread per promoted table. Not measured.
- **Test:** `tests/system/regressions/clickhouse_restore/test_restore_before_member_restart.py::test_table_is_writable_after_a_kill_in_the_commit_of_its_restore`
