# After its mount has ended, a former writer discards acknowledged inserts into a `Null` table

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of promotions.
- **Symptom:** Inserts just after the member had mounted again reached no table.
- **Cause:** ClickHouse outlived its mount, and the new agent detached a view before its source.
- **Fix:** The kernel kills ClickHouse when its mount ends: `ReaderGuard` guards the process that has written the disk
  check for as long as it runs. Refusals cannot suffice, because an `INSERT` into a `Null` table makes no call.
- **Cost:** Local tables are unavailable too until ClickHouse has started again.
- **Test:** `tests/system/regressions/server/test_server_lifetime.py::test_idle_server_is_killed_when_its_mount_ends`
