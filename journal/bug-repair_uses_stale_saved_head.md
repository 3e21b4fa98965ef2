# A second repair of a member's head can lose the inserts since the first one, and report no loss

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** The head of a running member is damaged and repaired. The member inserts a part and stops, and its head is damaged again. `repair` reports `"losses":[]`, and the part is gone. Without the first repair, it reports the loss. The released programs have the bug too.
- **Cause:** `LogRecovery::recover` takes the head that the member saved at the first damage as current, until the collector deletes it.
- **Fix:** not attempted. Invalidate a saved head once a repair has used it.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_repeated_head_repair.py::test_head_repair_keeps_an_insert_or_reports_a_loss`
