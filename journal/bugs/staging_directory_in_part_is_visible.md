# After a restart, followers see an unfinished `tmp_*` directory inside a directory that was once synchronized

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A new directory `events/month=1` gets a file and an `fsync`, which makes it one part. After the mount has
  ended, each file of a new `month=1/tmp_p1` is committed at its `close`. Without the restart, `tmp_p1` is invisible.
- **Cause:** `DirectoryWriter::create_entry()` splits the enclosing part only if its node has `is_new`, which is not stored.
- **Fix:** Such a part's ref has the tag `implicit`, from which a mount restores `is_new`. Splitting every part was
  rejected: it would dissolve parts that the API has inserted. A part that an earlier release has committed has no tag,
  and cannot be told from one that was published from a staging directory, so it stays one part.
- **Cost:** A new value in the ref's attributes, which earlier releases ignore.
- **Test:**
  `tests/system/regressions/filesystem/test_mount_nested_staging.py::test_staging_directory_in_synchronized_directory_is_invisible_after_restart`
