# A promotion fails the first refresh of a replacing refreshable view

Severity: other. Status: open.

- **Found by:** a model-run test of promotions.
- **Symptom:** `system.view_refreshes` shows "Read-only file system". With `refresh_retries = 0`, the view keeps the result of the old writer's
  last refresh until its next scheduled one. With the default of 10, a retry succeeds.
- **Cause:** ClickHouse starts a refresh when the view is attached. That ends with an `EXCHANGE` of the target, which the mount refuses until
  `TablePromoter::finish_table()` has unlocked the target's name.
- **Fix:** None. Run `SYSTEM REFRESH VIEW`. The promoter could attach the view with `EMPTY`, as it does an appending one, and start the refresh after the unlock.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/test_delayed_agent_statements.py::test_replacing_view_without_retries_is_refreshed_after_its_promotion`
