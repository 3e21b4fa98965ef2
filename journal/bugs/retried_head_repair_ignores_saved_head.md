# After one failed write, the `repair` of a running member's head reports a false loss and ends its mount

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The store answers 500 to the PUT of the rebuilt head. `repair` retries, succeeds, and reports a loss although there is none. A member with a mount then exits with "another process has held the member's lease". Parts that only a follower has inserted appear on the member.
- **Cause:** `write_recovered_head` stores the copy that supersedes the saved head before it installs the head. The next attempt takes that copy for a completed repair.
- **Fix:** A repair repeats the PUT of the head itself. A later attempt ignores a repair's copy if the process that saved the head still answers, and the holder record is still at the saved epoch.
- **Cost:** One request to the holder. If both the repair and the member end between the two PUTs, the next repair still reports a possible loss.
- **Test:**
  `tests/system/regressions/maintenance/test_retried_head_repair.py::test_retried_head_repair_uses_the_saved_head`
