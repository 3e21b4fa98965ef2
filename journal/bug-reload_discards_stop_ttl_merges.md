# The reload of a table after an outage ends its `SYSTEM STOP MERGES` and `SYSTEM STOP TTL MERGES`, so its TTL deletes expired rows

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** An outage fails a statement, the agent reloads its table, and a merge removes the expired rows. A restart
  of ClickHouse has the same effect, but here nothing restarts.
- **Cause:** ClickHouse keeps both stops in the table's instance, which the reload replaces.
- **Fix:** A search of `system.columns` found no report of either stop, so the agent cannot copy them to the new
  instance, and stopping every reloaded table would end its merges. `ALTER TABLE ... REMOVE TTL` is durable.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_reload_with_stopped_merges.py::test_stopped_merges_keep_expired_rows_after_a_reload`
