# A `rename` on the mount publishes a file without the writes of a shared mapping

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A program writes a file through `mmap`, and renames it or its staging directory before `msync` or `munmap`.
  The pool then has the file's previous bytes, such as zeros, until the mapping is closed.
- **Cause:** The kernel does not write dirty pages back for a rename, and `RenameOperation` commits what it has received.
- **Fix:** If a file that the rename publishes has an `O_RDWR` handle, a child process first opens it and calls
  `sync_file_range`. The member cannot do that, or invalidate the inode: from reading, either call waits for `WRITE` requests
  that the same process must answer, so a member that is killed meanwhile could not exit. Tested on Linux 7.3 only.
  The child's lookup of a replaced name waits for the rename's directory lock. The first version therefore failed with
  `EAGAIN` after 7 s if a PutObject replaced the file, or if a resumed mount repeated an applied exchange. The rename now
  skips both.
- **Cost:** The rename of a file that is still open with `O_RDWR`, mapped or not, took 48 ms, against 8 ms with `O_WRONLY`
  (medians of 40, with the emulator, on a loaded machine).
- **Test:** `tests/system/regressions/filesystem/test_mount_rename_results.py::test_rename_publishes_the_writes_of_a_shared_mapping`
