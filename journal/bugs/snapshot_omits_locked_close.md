# A snapshot or a mutation has the old content of a file that was closed while another request locked it

Severity: wrong answer. Status: fixed.

- **Found by:** a model-run review of the mount's ref locks.
- **Symptom:** A file is closed during an API commit that names its part without changing it. A later snapshot, or a
  mutation with that base, has the previous content.
- **Cause:** The release of the file waited for the lock, and `commit_buffered_changes()` did not wait for the release.
- **Fix:** A request first waits for the locked files of its refs. Requests for the same ref take their locks in the
  order of their calls.
- **Cost:** Such a request waits for one more commit, and fails with 503 after 7 s. Not measured.
- **Test:**
  `tests/system/regressions/filesystem/test_mount_ref_locks.py::test_later_request_reads_a_file_that_was_closed_under_a_lock`
