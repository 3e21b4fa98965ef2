# After its mount has ended, a follower answers `StripeLog` queries with no rows

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse under faults.
- **Symptom:** The query succeeded with an empty result.
- **Cause:** The new mount lacks the previous one's view directories, and `StripeLog` takes an absent index for an empty
  table.
- **Fix:** The kernel kills ClickHouse when its mount ends: `ReaderGuard` guards the process that has written the disk
  check for as long as it runs. Refusals cannot suffice, because an `INSERT` into a `Null` table makes no call.
- **Cost:** Local tables are unavailable too until ClickHouse has started again.
- **Test:** `tests/system/regressions/server/test_server_lifetime.py::test_idle_server_is_killed_when_its_mount_ends`
