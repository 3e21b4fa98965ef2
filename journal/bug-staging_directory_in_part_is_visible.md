# After a restart, followers see an unfinished `tmp_*` directory inside a directory that was once synchronized

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A new directory `events/month=1` gets a file and an `fsync`, which makes it one part. After the mount has
  ended, each file of a new `month=1/tmp_p1` is committed at its `close`. Without the restart, `tmp_p1` is invisible.
- **Cause:** `DirectoryWriter::create_entry()` splits the enclosing part only if its node has `is_new`, which is not stored.
- **Fix:** None yet. Store that a part is implicit, or split any part that gets a staging directory.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/test_mount_nested_staging.py::test_staging_directory_in_synchronized_directory_is_invisible_after_restart`
