# SIGTERM commits the partial content of a file that is being rewritten on the mount

Severity: wrong answer. Status: fixed.

- **Found by:** a model-run test of a suspected defect of the mount.
- **Symptom:** A program has truncated a file and written half of it when the member stops. The pool has that half instead
  of the old content until the `close`, and keeps it if the mount is not resumed.
- **Cause:** The manual promises both that SIGTERM commits everything that was written, and that a rewritten file changes at
  its `close`. `FileSystem::commit_writes()` keeps the first promise.
- **Fix:** A stop or a promotion keeps the old content of a file whose committed bytes have been replaced or removed, and commits
  its bytes so far as the file `unfinished-*` of the root. Its `close` on a resumed mount removes that copy. An append is
  committed as before. A void snapshot was rejected: its restore refuses a name that has other content, and the mount cannot write
  one.
- **Cost:** After a shutdown, a log that was opened with `O_TRUNC` over an older one is under that other name.
- **Test:**
  `tests/system/regressions/filesystem/test_open_files_in_commits.py::test_restart_commits_no_partial_rewrite`,
  `tests/system/regressions/filesystem/test_open_files_in_commits.py::test_stop_keeps_both_contents_of_a_rewritten_file_and_all_of_an_appended_one`
