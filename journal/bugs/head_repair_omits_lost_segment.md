# The repair of a head does not report the transactions of a damaged segment

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The head and the first segment of a stopped member are damaged. The segment's parts are gone, but `losses` names only the transactions after the last segment. With an intact head, it gives the segment's range.
- **Cause:** `LogRecovery::merge_unnamed_objects` skips unreadable objects, and advances `intact_sequence` across a gap in the chain of batches.
- **Fix:** Each batch whose predecessor is absent adds the missing range to `losses`, and ends the intact part
  of the log.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/maintenance/test_repair_losses.py::test_repair_reports_a_lost_segment`
