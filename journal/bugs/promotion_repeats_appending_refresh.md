# A promotion runs an extra refresh of a `REFRESH ... APPEND` view, which duplicates its rows, as a restart of ClickHouse does

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's promotions.
- **Symptom:** A view that refreshes once a year has its row twice after a planned promotion.
- **Cause:** ClickHouse keeps the time of the last refresh only in memory, so the new writer's view had never been refreshed.
- **Fix:** The promoter attaches such a view with its definition and `EMPTY`, which ClickHouse does not store. A refresh that
  was due during the promotion is skipped. A restart of ClickHouse still repeats the refresh, as on a local disk.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_refreshable_view_handovers.py::test_promotion_repeats_no_appending_refresh`
