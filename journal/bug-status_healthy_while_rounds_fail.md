# `status` says "healthy" while every round of the collector fails

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** With LIST denied, nothing is freed, and no problem is reported.
- **Cause:** `check_collector` ignores the phase that follows a failed step.
- **Fix:** not attempted. Report that phase as `collector_stopped`.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_store_failure_reports.py::test_pool_is_not_healthy_while_its_rounds_fail`
