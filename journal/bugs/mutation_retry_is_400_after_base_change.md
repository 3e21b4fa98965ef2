# The retry of a committed mutation is 400 if its base now has a directory with the path of a written file

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** The reply is `invalid_argument`, which means no effect, although the idempotency key is committed.
- **Cause:** `commit_mutation()` looks up the key only if `keep_files()` succeeds, or fails with `not_found` or `conflict`.
- **Fix:** The key is confirmed after `invalid_argument` too.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/filesystem/test_mutation_retry_with_changed_base.py::test_retry_succeeds_if_base_has_directory_with_path_of_written_file`
