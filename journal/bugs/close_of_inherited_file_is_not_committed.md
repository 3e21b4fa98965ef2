# A closed file is not committed while a child process has its descriptor

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A closed file is not committed while a child process has its descriptor.
- **Cause:** Only RELEASE, which follows the last reference, flushed the writes.
- **Fix:** Before each `rename` and `fsync`, and every second, the mount flushes the files that their writer no longer has open according to `/proc`. If `/proc` hides the descriptors, the last reference still decides. FUSE's FLUSH was tried and failed: a process with an open file could not start a child while the member was down.
- **Cost:** A scan of `fdinfo` for each process with unflushed writes; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_closed_files.py::test_close_commits_a_file_that_a_child_has_inherited`
