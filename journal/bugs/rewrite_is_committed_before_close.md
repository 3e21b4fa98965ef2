# A half-rewritten file is committed before its close

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A half-rewritten file is committed before its close.
- **Cause:** Any other change of its ref committed the current content.
- **Fix:** Commits use the content of the last close or `fsync`, which the journal keeps.
- **Cost:** 24 bytes per node; a new journal layout; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_closed_files.py::test_rewrite_is_not_committed_before_its_close`
