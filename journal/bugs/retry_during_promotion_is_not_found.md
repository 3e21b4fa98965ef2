# The retry of a committed transaction is 404 during a promotion

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** Between the handover and its acceptance, a retried rename failed permanently.
- **Cause:** Keys arrive with the acceptance, and the handover was checked only for tables that an operation had already
  modified.
- **Fix:** A commit checks the handovers of all its tables before any operation.
- **Cost:** none expected; not measured.
- **Test:** `tests/system/regressions/replication/test_inherited_keys.py::test_retry_before_acceptance_fails_transiently`
