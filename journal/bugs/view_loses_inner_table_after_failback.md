# After a failover inside DROP VIEW, a failback separates the view from its inner table

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** After a failover inside DROP VIEW, a failback separates the view from its inner table.
- **Cause:** The rejected drop leaves the inner table's UUID bound, so the failback derives another.
- **Fix:** The rejection binds the UUID to its table again, and removes the dropped definition.
- **Cost:** None.
- **Test:** `tests/system/regressions/filesystem/test_mount_statements.py::test_view_keeps_its_inner_table_after_a_rejected_drop`
