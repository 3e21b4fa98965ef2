# After `repair` or `drop` has removed a part, the writer's ClickHouse counts its rows until it restarts

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** After `repair` or `drop` has removed a part, the writer's ClickHouse counts its rows until it restarts.
- **Cause:** Nothing reloads an own table whose part another interface drops.
- **Fix:** not attempted. Proposed: put the table in doubt, except during a restore.
- **Test:** `tests/system/regressions/test_mount_statements.py::test_table_is_reloaded_after_another_interface_has_dropped_a_part`
