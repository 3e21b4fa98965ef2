# Just after a part is replaced, `open` on the mount finds a directory where the new version has a file

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** The read fails with `EISDIR` until the kernel's cached entry expires.
- **Cause:** `FeedApplier::replace_part()` keeps the part's directories until its next load, and `FileSystem::open_node()`
  loads nothing for a directory.
- **Fix:** The open of a directory inside a part refreshes and loads the part. If the directory is gone, `ESTALE` makes
  the kernel repeat its lookup.
- **Cost:** One query of the member per such open.
- **Test:**
  `tests/system/regressions/filesystem/test_mount_replaced_subdirectory.py::test_open_reads_file_that_has_replaced_directory_of_part`
