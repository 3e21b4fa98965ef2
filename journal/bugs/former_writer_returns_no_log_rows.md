# A paused former writer returns no rows of a Log table

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** A paused former writer returns no rows of a Log table.
- **Cause:** The new writer's change of a pending name replaced that of the handover, so the files were removed.
- **Fix:** Any foreign change marks the node as followed, which retains it.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_statements.py::test_former_writer_keeps_the_files_of_a_log_table`
