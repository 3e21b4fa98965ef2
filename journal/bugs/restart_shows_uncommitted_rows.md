# A ClickHouse that restarts in an outage shows rows that a crash then removes

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse under faults.
- **Symptom:** The new process returned the row of a failed `INSERT`, which was absent after a crash.
- **Cause:** A doubt ends with ClickHouse's process, and the next one loaded the mount's uncommitted tree.
- **Fix:** A new server's listing of `metadata/` waits for the pending commits.
- **Cost:** Such a start waits for the end of the outage.
- **Test:** `tests/system/regressions/clickhouse_disk/test_interrupted_statements.py::test_restarted_server_waits_for_the_commits_of_the_previous_one`
