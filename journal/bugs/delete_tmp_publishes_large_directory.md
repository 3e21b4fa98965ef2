# A rename of over 1,000 files to `delete_tmp_*` publishes them

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A rename of over 1,000 files to `delete_tmp_*` publishes them.
- **Cause:** Discarded directories were split like large parts.
- **Fix:** They are never split.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_committable_changes.py::test_large_discarded_directory_is_dropped`
