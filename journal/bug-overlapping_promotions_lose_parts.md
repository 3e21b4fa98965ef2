# Two overlapping promotions make a third member the writer without any part, if the first repeats an earlier one and its old writer does not answer

Severity: lost data. Status: open.

- **Found by:** a model-run review of the code.
- **Symptom:** The store delays the commit of a handover from `db1` to `db2`, while `db3` is promoted from `db2`. Both
  commands succeeded, and `db3` was the writer of an empty table.
- **Cause:** `db3` accepted its handover before [any log had the first one](bug-third_member_promoted_without_parts.md),
  which then sorted before it.
- **Fix:** Partial. After it has published its handover, the new writer asks each live member that names its old writer as a
  recipient whether such a handover is pending, and waits for that (`check_pending_handovers`). A later one is checked
  against the published handover. If no handover between those two members is published, it also waits while that member has a
  lease and does not answer, and otherwise fences its head.
- **Still open:** `db1` has handed tables to `db2` before, and is stopped, paused or unreachable. A recipient stays recorded, so
  this cannot be told from a completed handover without a new field. Waiting in that case too would let an unreachable former
  writer block every later failover. By the code, also a `db1` of an earlier release, which records no recipient. The parts remain on `db1`.
- **Cost:** One head read and one peer call for each such member, or 2 s if it has a lease and does not answer; not
  timed. After a failed first handover from `db1` to `db2`, a promotion from `db2` needs `db1` to be reachable or stopped.
- **Test:**
  `tests/system/regressions/test_promotion_scope.py::test_writer_has_the_parts_after_two_overlapping_promotions`,
  `tests/system/regressions/test_promotion_scope.py::test_writer_has_the_parts_if_a_repeated_promotion_overlaps_another`
