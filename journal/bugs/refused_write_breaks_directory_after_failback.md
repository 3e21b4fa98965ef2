# One refused write fails every later `fsync` in its part

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** One refused write fails every later `fsync` in its part.
- **Cause:** The error was stored on the part, permanently.
- **Fix:** It is stored on the file, until its removal, its truncation to zero or a failback.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_discarded_writes.py::test_refused_write_fails_no_fsync_after_a_failback`
