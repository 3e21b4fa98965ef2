# A restart in an outage of over 60 s ends the mount

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A restart in an outage of over 60 s ends the mount.
- **Cause:** The resume timeout included the new process's wait for the store.
- **Fix:** That process extends the timeout, unless it is a standby.
- **Cost:** Calls wait until that outage ends; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_committable_changes.py::test_restart_in_an_outage_longer_than_the_resume_timeout_keeps_the_mount`
