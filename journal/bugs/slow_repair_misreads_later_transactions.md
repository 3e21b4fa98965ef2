# A slow `repair` of a restored head takes the transactions that follow a concurrent repair for lost

Severity: wrong answer. Status: fixed.

- **Found by:** the simulator (`repair_refused`), in one of about 29,000 seeds. It was not reproduced with real processes.
- **Symptom:** The repair reports a loss that has not happened, or fails with `conflict` and advises `member drop` for a member that is already repaired.
- **Cause:** It read the follower's head after the source's. A cursor beyond that older state looked like a lost history.
- **Fix:** It reads the source again after each diverged follower.
- **Cost:** One more load of the source's state per diverged follower.
- **Test:** `SlowRepairTest.KeepsTheTransactionsThatFollowAnotherRepair` in `tests/unit/member/restored_head_test.cc`
