# The reload of a table after an outage, or its `snapshot restore`, ends its `SYSTEM STOP MERGES` and `SYSTEM STOP TTL MERGES`, so its TTL deletes expired rows

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet. An attempted fix found the case of a restore.
- **Symptom:** An outage fails a statement, the agent reloads its table, and a merge removes the expired rows.
  `snapshot restore` has the same effect.
- **Cause:** ClickHouse keeps both stops in the table's instance, which a reload or a restore replaces.
- **Fix:** The agent [repeats the stops from `system.query_log`](../merge-stops.md), while the mount refuses the
  table's merges. Without that log, it stops the TTL merges, and logs a warning.
- **Cost:** Four statements for each batch of reloaded tables, and three more for each with a TTL. Not timed.
- **Test:** `tests/system/regressions/clickhouse_agent/test_reload_with_stopped_merges.py`, `tests/unit/clickhouse/merge_stops_test.cc`
