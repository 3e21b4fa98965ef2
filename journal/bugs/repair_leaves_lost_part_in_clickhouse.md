# After `repair` or `drop` has removed a part, the writer's ClickHouse counts its rows until it restarts

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** After `repair` or `drop` has removed a part, the writer's ClickHouse counts its rows until it restarts.
- **Cause:** Nothing reloads an own table whose part another interface drops.
- **Fix:** When another interface drops or replaces a file or part of a loaded own table, the table is in doubt until the agent
  has reloaded it. Without the agent, it refuses reads and writes of its files until ClickHouse restarts.
- **Cost:** One reload. `count()` has the rows until the agent begins it; it polls every 200 ms.
- **Test:** `tests/system/regressions/filesystem/test_mount_statements.py::test_table_is_reloaded_after_another_interface_has_dropped_a_part`
