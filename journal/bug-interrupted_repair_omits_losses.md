# A `repair` that fails after dropping parts never reports them

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The store throttles `repair` after it has dropped a lost part, so it exits with 75 and prints only the error. Its repetition reports no loss, and no log names the part.
- **Cause:** `repair_pool` returns its report only if every later step succeeds, and stores it nowhere.
- **Fix:** not attempted. Return the partial report with the error, or store the losses until a run has reported them.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_repair_losses.py::test_repeated_repair_reports_the_dropped_part`
