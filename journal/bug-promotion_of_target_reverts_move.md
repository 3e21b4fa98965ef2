# After a MOVE PARTITION that was acknowledged in an outage, a promotion of only its target leaves the rows in both tables

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** The outage begins after the statement's first commit, so the statement succeeds. Another member is
  promoted for the target. When the old writer has recovered, its source table has the moved rows again, also after a
  restart.
- **Cause:** The handover rejects the statement's second commit for both tables (`CommitLog::add_linked_tables`). The
  new writer publishes the target's pending refs, but the source's pending covering parts do not take effect on the old
  writer. The step that loses them was not identified.
- **Test:** `tests/system/regressions/test_pending_move_promotion.py::test_moved_rows_do_not_return_to_the_source`
