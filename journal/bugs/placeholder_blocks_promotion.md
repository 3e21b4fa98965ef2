# A promotion just after ClickHouse's start never makes its tables writable

Severity: hang. Status: fixed.

- **Found by:** repeated runs of the test below, which failed in 5 of 36.
- **Symptom:** Every `ATTACH DATABASE` of the agent failed with "Cannot find UUID mapping".
- **Cause:** The mount had added a placeholder to a database that ClickHouse had not loaded. The promotion hid only the own
  definitions from that statement.
- **Fix:** It hides the placeholders too.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_promoted_views.py::test_views_with_union_run_after_promotion`
