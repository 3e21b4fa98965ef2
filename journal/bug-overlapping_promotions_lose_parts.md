# Two overlapping promotions make a third member the writer without any part, if the first writer does not answer it

Severity: lost data. Status: open.

- **Found by:** a model-run review of the code.
- **Symptom:** The store delays the commit of a handover from `db1` to `db2`, while `db3` is promoted from `db2`. Both
  commands succeeded, and `db3` was the writer of an empty table.
- **Cause:** `db3` accepted its handover before [any log had the first one](bug-third_member_promoted_without_parts.md),
  which then sorted before it.
- **Fix:** Partial. After it has published its handover, the new writer asks each live member that names its old writer as a
  recipient whether such a handover is pending, and waits for that (`check_pending_handovers`). A later one is checked
  against the published handover.
- **Still open:** `db1` is unreachable from `db3` or runs an earlier release, or its commit lands after it has timed out.
  An independent, model-run review reproduced the bug with a paused `db1`.
- **Cost:** One head read and one peer call for each such member, or 2 s if it has a lease and does not answer; not
  timed.
- **Test:**
  `tests/system/regressions/test_promotion_scope.py::test_writer_has_the_parts_after_two_overlapping_promotions`
