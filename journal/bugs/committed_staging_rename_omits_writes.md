# After an `fsync` or a restart, the rename of a staging directory publishes a prefix of its open file

Severity: wrong answer. Status: fixed.

- **Found by:** a model-run test of the fix of [mapped writes](rename_omits_mapped_writes.md) under restarts.
- **Symptom:** A program writes a file in `tmp_part`, and renames the directory before its `close`. If the member was
  restarted with SIGTERM meanwhile, the part lacks the later writes until that `close`.
- **Cause:** The stop, an `fsync` or the timeout makes the directory a part, and a rename flushed only staging directories.
- **Fix:** It also flushes a part that has a staging name.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/filesystem/test_mount_rename_results.py::test_rename_of_a_committed_staging_directory_publishes_its_open_files`
