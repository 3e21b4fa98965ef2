# A rename publishes a file whose write has failed

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A rename publishes a file whose write has failed.
- **Cause:** It checked only the moved node, and the error was on the ref root.
- **Fix:** The error is on the file, and a rename checks the subtree.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_discarded_writes.py::test_rename_fails_after_a_failed_write_until_the_file_is_rewritten`
