# A second repair of a member's head can lose the inserts since the first one, and report no loss

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** The head of a running member is damaged and repaired. The member inserts a part and stops, and its head is damaged again. `repair` reports `"losses":[]`, and the part is gone. Without the first repair, it reports the loss. The released programs have the bug too.
- **Cause:** `LogRecovery::recover` takes the head that the member saved at the first damage as current, until the collector deletes it.
- **Fix:** Before a repair installs a head, it stores a copy that supersedes the saved one. So does the holder
  record of any later epoch, which covers a head that the operator has put back. A repair starts from a
  superseded copy, replays the stored segments, and reports the transactions after them as unknown.
- **Cost:** One PUT per repair of a head. A repair that is interrupted between the two PUTs, and repeated after the member has ended,
  reports a possible loss although there is none. The holder record is written beside a mount's first commits,
  so after a head has been put back, a process that dies before that PUT leaves the saved head current.
- **Test:**
  `tests/system/regressions/maintenance/test_repeated_head_repair.py::test_head_repair_keeps_an_insert_or_reports_a_loss`
