# `fsync` omits a closed file that a child process has inherited, unless its opener has written to it

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A program creates an empty file, truncates one, or lets a command write it, and closes it. While another
  child has the descriptor, the change is not committed. An `fsync` of its directory commits only
  [the entry of a new file](directory_fsync_omits_open_file.md).
- **Cause:** `flush_closed_handles()` examines only `written_handles`, which gets a handle at a `write` of its opener.
- **Earlier attempt:** One attempt was undone. It took a new or truncated `O_WRONLY` file for closed once `/proc` showed no descriptor
  of its opener or last writer, and no standard output or error. That replaced old content by unfinished files,
  [during an `open`](open_is_detected_as_close.md) and [during a script](running_command_output_is_published.md).
- **Fix:** A directory's `fsync` commits the current bytes of each file under it whose opener has closed it, whoever has written
  it. No other commit does. A file that was only truncated counts if the opener's own thread synchronizes or has exited, because
  nothing else shows that its `open` has returned.
- **Cost:** That `fsync` can commit the partial output of a script that is still running, as on a local disk. The two cases differ
  only in the future, and durability was chosen. The two tests of running scripts now commit by other calls.
- **Test:**
  `tests/system/regressions/replication/test_inherited_file_order.py::test_fsync_commits_a_closed_file_that_an_exited_child_has_written`,
  `tests/system/regressions/replication/test_inherited_file_order.py::test_fsync_commits_a_closed_file_that_was_only_truncated`
