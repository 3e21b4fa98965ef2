# `status` says "healthy" while every round of the collector fails

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** With LIST denied, nothing is freed, and no problem is reported.
- **Cause:** `check_collector` ignores the phase that follows a failed step.
- **Fix:** That phase is the warning `collector_stopped`. After a permanent error, the phase keeps naming it
  during the later attempts at the round.
- **Cost:** A transient failure of a step is a warning until the round makes progress again.
- **Test:**
  `tests/system/regressions/server/test_store_failure_reports.py::test_pool_is_not_healthy_while_its_rounds_fail`
