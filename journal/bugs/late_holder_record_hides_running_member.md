# After a late PUT of a former process, `repair` discards the head of a running member

Severity: lost data. Status: fixed.

- **Found by:** a model's reading of the repair, then reproduced with real processes.
- **Symptom:** A process's PUT of its [holder record](head_repair_ignores_throttled_member.md) lands after that of the next process. The head
  is then damaged while the store throttles the member. `repair` succeeds, and the member loses its part.
- **Cause:** The PUT had no condition, so the record named the ended process.
- **Fix:** The holder reads the record, checks that its lease is still valid, and replaces that version with a conditional PUT.
  It does not compare epochs, which a restored head can lower.
- **Cost:** One GET per mount after the first, which no request waits for. A PUT of an earlier build still has no condition.
- **Test:** `tests/system/regressions/maintenance/test_repair_of_throttled_member.py::test_late_holder_record_does_not_hide_the_running_process`
