# A ClickHouse that has outlived its mount deletes acknowledged `Join` rows

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse under faults.
- **Symptom:** Its `ALTER TABLE ... DELETE` removed a row that a standby had inserted.
- **Cause:** It could remove the data files, after which the table had no state left that it was required to load.
- **Fix:** The kernel kills ClickHouse when its mount ends: `ReaderGuard` guards the process that has written the disk
  check for as long as it runs. Refusals cannot suffice, because an `INSERT` into a `Null` table makes no call.
- **Cost:** Local tables are unavailable too until ClickHouse has started again.
- **Test:** `tests/system/regressions/server/test_server_lifetime.py::test_idle_server_is_killed_when_its_mount_ends`
