# `fsync` omits a closed file that a child process has inherited, unless its opener has written to it

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A program creates an empty file, truncates one, or lets a command write it, and closes it. While another
  child has the descriptor, the change is not committed, not even by a later `fsync` of its directory.
- **Cause:** `flush_closed_handles()` examines only `written_handles`, which gets a handle at a `write` of its opener.
- **Fix:** A handle that was opened with `O_WRONLY` on a new or truncated file also counts as closed once neither its
  opener nor its last writer has the file open, and no process has it as standard output or error. The last condition
  keeps a redirection from being published while its command runs. Other handles wait for RELEASE unless their opener
  has written, because a mapping may still be filling the file. So does a handle from before a restart, until its next
  write.
- **Cost:** One pass over `/proc` per such close. A child that gets its output file under another descriptor number can
  find it published empty before its first write. Not measured.
- **Test:** `tests/system/regressions/test_inherited_file_order.py::test_fsync_commits_a_closed_empty_file`
