# A crash loses both a file and its closed copy if a child process has inherited the copy

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A program copies a durable file on the mount, closes the copy, which a child still has open, and removes the
  original. The removal is committed up to 1 s before the copy, so the state after a crash is no prefix of the changes.
- **Cause:** `flush_closed_handles()` runs periodically and before an `fsync` or `rename`, but not before the commit of
  other changes.
- **Fix:** `TreeCommitter` runs the detection before it seals changes outside ClickHouse's disk.
- **Cost:** One scan of `/proc/PID/fd` per transaction, for each process with an open, written file. Not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_inherited_file_order.py::test_crash_after_copy_and_unlink_keeps_the_copy`
