# An unresponsive external database delays a follower's tables by seconds

Severity: other. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** An unresponsive external database delays a follower's tables by seconds.
- **Cause:** `SYSTEM RESTART DISK` presumably lists every database's tables.
- **Fix:** Not attempted.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_followed_databases.py::test_refresh_does_not_connect_to_an_external_database`
