# The stalled write of a killed process changes the file later

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** The stalled write of a killed process changes the file later.
- **Cause:** The call continued after its `EINTR`.
- **Fix:** Writes, truncations, opens and removals check their caller after their last wait.
- **Cost:** A read of `/proc` for a call that takes over 1 ms; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_closed_files.py::test_call_of_a_killed_process_has_no_later_effect`
