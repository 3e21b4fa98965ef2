# A `repair` that fails after dropping parts never reports them

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The store throttles `repair` after it has dropped a lost part, so it exits with 75 and prints only the error. Its repetition reports no loss, and no log names the part.
- **Cause:** `repair_pool` returns its report only if every later step succeeds, and stores it nowhere.
- **Fix:** The error of a failed repair names its first 100 losses. Each loss is also logged as
  `repair_loses_refs` before it is applied, which covers a killed process.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/maintenance/test_repair_losses.py::test_repeated_repair_reports_the_dropped_part`
