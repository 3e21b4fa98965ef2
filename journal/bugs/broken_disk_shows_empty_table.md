# After a disk check on an ended mount, a follower shows a followed table as empty

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** After a disk check on an ended mount, a follower shows a followed table as empty.
- **Cause:** ClickHouse loads no parts from a broken disk.
- **Fix:** The agent does not connect while a disk of the mount is broken. The end of the mount also kills ClickHouse, so the test no longer reaches that check.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_databases.py::test_no_table_is_attached_on_a_broken_disk`
