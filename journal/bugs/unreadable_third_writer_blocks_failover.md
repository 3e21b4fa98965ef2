# An unreadable second writer of one table prevents the failover of all tables

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** While the store throttles that member's head, no table of a killed writer moves. Release 91f9ec8 moves
  them.
- **Cause:** The [check for relayed drops](promotion_relays_drop_to_third_writer.md) reads that member, and its
  error failed the whole plan.
- **Fix:** `plan_failover()` then excludes the tables whose check reads third members, and the failover is repeated for
  those.
- **Cost:** The other tables move only after the read has timed out. The shared ones wait until every member is
  readable. Not timed.
- **Since then:** A promotion reads no third member.
- **Test:** `tests/system/regressions/replication/test_promotion_with_third_members.py::test_failover_needs_no_other_writer_of_a_table`
