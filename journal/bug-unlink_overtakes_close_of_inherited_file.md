# A crash loses both a file and its closed copy if a child process has inherited the copy

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A program copies a durable file on the mount, closes the copy, which a child still has open, and removes the
  original. The removal is committed up to 1 s before the copy, so the state after a crash is no prefix of the changes.
- **Cause:** `flush_closed_handles()` runs periodically and before an `fsync` or `rename`, but not before the commit of
  other changes.
- **Fix:** None yet. Call it before each transaction is sealed.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_mount_inherited_file_order.py::test_crash_after_copy_and_unlink_keeps_the_copy`
