# A `rename` on the mount publishes a file without the writes of a shared mapping

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A program writes a file through `mmap`, and renames it or its staging directory before `msync` or `munmap`.
  The pool then has the file's previous bytes, such as zeros, until the mapping is closed.
- **Cause:** The kernel does not write dirty pages back for a rename, and `RenameOperation` commits what it has received.
- **Fix:** Not built. The mount can force the writeback only with an invalidation of the inode. From reading, that call
  waits uninterruptibly for `WRITE` requests that the same process must answer, so a member that is killed meanwhile
  could not exit. The supervisor would have to make the call.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_mount_rename_results.py::test_rename_publishes_the_writes_of_a_shared_mapping`
