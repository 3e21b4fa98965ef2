# A crash in a rename of about 50,000 refs or more loses or duplicates files

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A crash in a rename of about 50,000 refs or more loses or duplicates files.
- **Cause:** Its transaction was split into several commits.
- **Fix:** Such a rename fails with `EXDEV` before any effect, so `mv` copies. Earlier changes get their own transaction if needed.
- **Cost:** `mv` of such a directory copies its files; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_committable_changes.py::test_rename_that_exceeds_one_commit_is_refused`
