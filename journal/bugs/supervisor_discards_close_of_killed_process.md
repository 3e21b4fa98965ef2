# The writes of a process that is killed during a restart are never committed

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** The writes of a process that is killed during a restart are never committed.
- **Cause:** The supervisor answered its RELEASE and writeback with `EINTR`.
- **Fix:** It keeps them for the next process.
- **Cost:** A killed process with modified pages exits only after the resume; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_closed_files.py::test_writes_of_a_process_that_is_killed_during_a_restart_are_committed`
