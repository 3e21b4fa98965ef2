# After a refresh of a view with an inner table, `snapshot restore` is refused until ClickHouse has dropped the previous table

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's promotions.
- **Symptom:** The restore fails with `conflict`: "ClickHouse has not finished dropping the materialized view".
- **Cause:** A refresh replaces the inner table, and its pending drop occupies the UUID that the snapshot has
  (`check_dropped_views`).
- **Fix:** A view that replaces its inner table finds it by name, so that table may be restored under a new UUID. The
  check now requires the original UUID only if the view's definition names it.
- **Cost:** The check reads the snapshot's definitions if a drop is pending.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_refreshable_view_handovers.py::test_restore_succeeds_after_a_refresh`
