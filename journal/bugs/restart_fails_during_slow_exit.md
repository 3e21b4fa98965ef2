# A restart fails while the killed process is still exiting

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of the recorded faults.
- **Symptom:** "Address already in use", or a locked state directory after 3 s.
- **Cause:** A killed process keeps its files until the kernel has finished its exit.
- **Fix:** The lock file has its holder's process id. A start waits, before it binds, while that process has a
  pending SIGKILL.
- **Cost:** The wait has no timeout, and does not see a holder in another PID namespace.
- **Test:**
  `tests/system/regressions/server/test_member_service.py::test_restart_waits_for_the_exit_of_the_killed_process`
