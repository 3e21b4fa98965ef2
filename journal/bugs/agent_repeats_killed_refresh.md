# The agent restarts a refresh that a user has ended with KILL QUERY

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** Without any outage, the refresh runs again within seconds, despite `refresh_retries = 0`. `SYSTEM CANCEL
  VIEW` does end it.
- **Cause:** `kInterruptedRefreshListing` in `failed_loads.cc` matches every `QUERY_WAS_CANCELLED`, not only the agent's
  own cancellations. That came with the fix of
  [refresh_failed_by_outage_is_not_repeated](refresh_failed_by_outage_is_not_repeated.md).
- **Fix:** `QueryCanceller` records the views whose refresh it cancels, and only those are repeated after
  `QUERY_WAS_CANCELLED`.
- **Cost:** One more statement per cancellation. If the member restarts before the repetition, the view waits for its
  next period.
- **Test:** `tests/system/regressions/clickhouse_agent/test_killed_refresh.py::test_killed_refresh_waits_for_its_next_period`
