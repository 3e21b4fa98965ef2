# One source's throttled log keeps the whole member from becoming live

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** A follower restarts 1,500 transactions behind a source whose log objects are throttled. After 45 s, at a lease TTL of 5 s, it does not serve even its own table.
- **Cause (from the code):** `replay_head` (src/replication/follow/relink_applier.cc) and `merge_head` (state_resynchronizer.cc) read without a deadline, so `failure_count_` never grows and `is_unreadable()` stays false.
- **Fix:** Before the member is live, a source whose cursor does not move for a lease TTL counts as unreadable
  (`SourceFollower::detect_stall`). Its reads continue.
- **Cost:** A member whose comparison with a source takes longer than that becomes live earlier, and refuses that
  source's tables until it ends.
- **Test:** `tests/system/regressions/replication/test_delayed_sources.py::test_member_serves_its_own_table_while_a_source_log_is_throttled`
