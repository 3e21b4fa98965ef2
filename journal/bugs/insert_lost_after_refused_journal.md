# After a recovery from a backup, inserts into a newer table are acknowledged and lost

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The row and its table were gone after ClickHouse's restart.
- **Cause:** ClickHouse outlived its mount, and the new mount took the unknown UUID for that of a local table.
- **Fix:** The kernel kills ClickHouse when its mount ends: `ReaderGuard` guards the process that has written the disk
  check for as long as it runs. Refusals cannot suffice, because an `INSERT` into a `Null` table makes no call.
- **Cost:** Local tables are unavailable too until ClickHouse has started again.
- **Test:** `tests/system/regressions/server/test_server_lifetime.py::test_idle_server_is_killed_when_its_mount_ends`
