# The `fsync` of a directory on the mount omits a new file that is still open

Severity: lost data. Status: fixed.

- **Found by:** a model-run test of a suspected defect of the mount.
- **Symptom:** A program creates a file outside a part, keeps it open, and synchronizes its directory. The pool has no such
  file, so a crash loses an entry that the call has acknowledged.
- **Cause:** A new file got its ref only at its `close`, `fsync` or `rename`.
- **Fix:** The `fsync` of a directory commits its open, new files with their current bytes, as a commit of a part does. A
  first version committed them as empty files, and a later rename of the directory then published those.
- **Cost:** Other interfaces and followers show the incomplete file until its `close`.
- **Test:**
  `tests/system/regressions/filesystem/test_open_files_in_commits.py::test_fsync_of_a_directory_commits_the_entry_of_an_open_new_file`
