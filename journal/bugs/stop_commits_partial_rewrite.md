# SIGTERM commits the partial content of a file that is being rewritten on the mount

Severity: wrong answer. Status: open.

- **Found by:** a model-run test of a suspected defect of the mount.
- **Symptom:** A program has truncated a file and written half of it when the member stops. The pool has that half instead
  of the old content until the `close`, and keeps it if the mount is not resumed.
- **Cause:** The manual promises both that SIGTERM commits everything that was written, and that a rewritten file changes at
  its `close`. `FileSystem::commit_writes()` keeps the first promise.
- **Fix:** Not built. The member cannot know whether the mount will be resumed, or tell a rewrite from a log that was opened
  with `O_TRUNC`. Leaving such a file to the next process would lose all of that log at a shutdown of the machine.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_open_files_in_commits.py::test_restart_commits_no_partial_rewrite`
