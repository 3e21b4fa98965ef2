# SIGTERM loses staging directories if a file is open

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** SIGTERM loses staging directories if a file is open.
- **Cause:** A suspension left them only in the journal.
- **Fix:** It stops receiving calls, and then publishes them.
- **Cost:** Calls wait during the last commit; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_closed_files.py::test_stop_of_a_mount_in_use_publishes_staging_directories`
