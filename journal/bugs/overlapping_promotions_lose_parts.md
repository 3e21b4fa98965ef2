# Two overlapping promotions make a third member the writer without any part, if the first writer does not answer it

Severity: lost data. Status: open.

- **Found by:** a model-run review of the code.
- **Symptom:** The store delays the commit of a handover from `db1` to `db2`, while `db3` is promoted from `db2`. Both
  commands succeeded, and `db3` was the writer of an empty table.
- **Cause:** `db3` accepted its handover before [any log had the first one](third_member_promoted_without_parts.md),
  which then sorted before it.
- **Fix:** Partial. After it has published its handover, the new writer asks each live member that names its old writer as a
  recipient whether such a handover is pending, and waits for that (`check_pending_handovers`). A later one is checked
  against the published handover. If that member is stopped, and no handover between the two is published, it fences its head.
- **Still open:** `db1` has a lease and does not answer, or is stopped and has handed tables to `db2` before. By the code, also a
  `db1` of an earlier release. The parts remain on `db1`. Waiting for a silent `db1` without a published handover was tried and
  undone: a recipient stays recorded after a failed promotion too, so a later failover left its tables without a writer.
- **Cost:** One head read and one peer call or fence for each such member, or 2 s if it has a lease and does not answer; not
  timed.
- **Test:**
  `tests/system/regressions/test_promotion_scope.py::test_writer_has_the_parts_after_two_overlapping_promotions`,
  `tests/system/regressions/test_promotion_scope.py::test_writer_has_the_parts_after_a_paused_or_repeated_handover`,
  `tests/system/regressions/test_promotion_with_third_members.py::test_failed_handover_does_not_make_a_later_promotion_need_its_old_writer`
