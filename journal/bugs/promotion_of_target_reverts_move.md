# After a MOVE PARTITION that was acknowledged in an outage, a promotion of only its target leaves the rows in both tables

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** The outage begins after the statement's first commit, so the statement succeeds. Another member is
  promoted for the target. When the old writer has recovered, its source table has the moved rows again, also after a
  restart.
- **Cause:** The handover rejects the statement's second commit for both tables, which restores the source's pending
  refs. The rejection also retained the renamed covering parts for running queries, so recovery found their names in use
  and did not publish them.
- **Fix:** `publish_committed_parts` replaces a retained node.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_pending_move_promotion.py::test_moved_rows_do_not_return_to_the_source`
