# A half-rewritten file is committed when another program closes a descriptor that it has not written

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** While a program rewrites a file, another runs `touch` on it, or opens it with `O_RDWR` and closes it. The
  pool then has the partial content instead of the old one.
- **Cause:** `FileWriter::close_node()` flushes the file at the release of any writable handle.
- **Fix:** The release of a handle that has changed nothing leaves the flush to the handles that have. A handle from
  before a restart counts as having changed the file.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_concurrent_opens.py::test_close_of_an_unwritten_descriptor_commits_no_partial_rewrite`
