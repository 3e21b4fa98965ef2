# `open` for reading fails with `ESTALE` while renames on the same mount replace the file

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** In a staging directory, 526 of 21,923 reads failed, and 11 calls of `stat`. Elsewhere each rename waits
  for its commit, and none of 4,898 reads failed.
- **Cause:** By reading: the kernel repeats an `open` only once, and `FileSystem::open_node()` accepts an unlinked node
  in that repetition only if another interface has replaced it.
- **Fix:** A repeated `open` for reading uses the file that its lookup has found, whatever has removed it since.
  ClickHouse's files are exempt.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_concurrent_opens.py::test_open_succeeds_while_renames_replace_the_file`
