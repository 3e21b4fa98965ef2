# A promotion fails the first refresh of a replacing refreshable view

Severity: other. Status: fixed.

- **Found by:** a model-run test of promotions.
- **Symptom:** `system.view_refreshes` shows "Read-only file system". With `refresh_retries = 0`, the view keeps the result of the old writer's
  last refresh until its next scheduled one. With the default of 10, a retry succeeds.
- **Cause:** ClickHouse starts a refresh when the view is attached. That ends with an `EXCHANGE` of the target, which the mount refuses until
  the target's name is unlocked. That was the last step of the promotion.
- **Fix:** The promotion unlocks the loaded target before it attaches the view.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/clickhouse_agent/test_delayed_agent_statements.py::test_replacing_view_without_retries_is_refreshed_after_its_promotion`
