# Two overlapping backups both succeed, and leave a corrupt copy

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The copy had the first run's head, and the second run had deleted its blob.
- **Cause:** The second run started on a state with pending heads that it had not installed, and took the
  failed condition of its own head write for success.
- **Fix:** A run starts only on the publication whose heads it has installed and checked. It verifies its own
  installed heads before it deletes anything.
- **Cost:** No further request in a run without overlap. A run that another one supersedes can fail with
  `conflict`.
- **Test:**
  `tests/system/regressions/maintenance/test_backup_consistency.py::test_run_that_starts_while_another_publishes_installs_its_own_heads`
