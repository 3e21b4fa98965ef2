# A repeated `fsync` succeeds after a promotion has rejected its changes

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A repeated `fsync` succeeds after a promotion has rejected its changes.
- **Cause:** It saw only the rejections during its own wait.
- **Fix:** The journal records the tables with discarded changes. Their `fsync` fails with `EROFS` at least once, and while the table is read-only.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_discarded_writes.py::test_repeated_directory_fsync_reports_a_rejected_commit`
