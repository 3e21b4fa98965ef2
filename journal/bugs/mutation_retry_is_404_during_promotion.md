# The retry of a committed mutation is 404 during a promotion

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** Between the handover and its acceptance, the new writer answered the retry of a mutation that had
  replaced its base with 404, which is permanent and means no effect. The same key got 200 afterwards, and got 200
  throughout at commit 91f9ec8.
- **Cause:** A regression of commit 9e8cf66. `commit_mutation()` returns the base's error if `find_commit()` lacks the
  key, but keys arrive only with the acceptance. Only a commit checks the table's handovers.
- **Fix:** The retry is sent as a commit whose preconditions always fail. So it passes the checks of every commit, and only its key can make it succeed.
- **Cost:** A mutation of an absent base uploads its files before it fails. Not measured.
- **Test:** `tests/system/regressions/filesystem/test_mutation_retry_in_promotion.py::test_mutation_retry_before_acceptance_is_not_404`
