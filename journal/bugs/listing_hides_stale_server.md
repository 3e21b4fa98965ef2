# After the upgrade from 91f9ec8, `promote` accepts a spare whose ClickHouse was not restarted, if another program has listed its new mount

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of [an earlier fix](stale_spare_is_promoted.md).
- **Symptom:** After a recursive listing of the mount, `/readyz?read` was 200 although queries failed or were stale.
- **Cause:** A mount of 91f9ec8 could end without killing ClickHouse. The check for that took any listing of
  `.clickhouse/metadata` for a start.
- **Fix:** The check is removed, because the end of every later mount [kills
  ClickHouse](stale_server_overwrites_join.md). An upgrade directly from 91f9ec8 must stop ClickHouse with its member,
  as the changelog says; nothing enforces that.
- **Cost:** None.
- **Test:** `tests/system/regressions/server/test_server_lifetime.py::test_idle_server_is_killed_when_its_mount_ends`
