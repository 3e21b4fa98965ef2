# With ClickHouse in a child PID namespace, a follower acknowledges `DROP TABLE`, and can lack the parts of `ATTACH PARTITION FROM`

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** With ClickHouse in a child PID namespace, a follower acknowledges `DROP TABLE`, and can lack the parts of `ATTACH PARTITION FROM`.
- **Cause:** The mount searches `system.processes` for a thread ID of its own namespace.
- **Fix:** Each lookup translates the thread's ID into ClickHouse's PID namespace.
- **Cost:** One read of `/proc` per lookup. Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_databases.py::test_mount_identifies_statements_in_a_child_pid_namespace`
