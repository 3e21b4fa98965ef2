# A relink from a crashed member fails if one of its sources is damaged, or has dropped the part after the crash

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of promotion and replication.
- **Symptom:** A writer is killed, and the promoted spare drops a part. A relink from the old writer, which still has
  it, stays `unproven`. A relink of a killed member's own part also fails if it follows a member with a damaged head,
  which never had the table. The released programs commit both.
- **Cause:** Since [the fix for stale relinks](relink_from_follower_is_stale.md), `has_pending_drop()` counts drops
  after the source's head was fenced, which it cannot have shown, and returns every error of a followed member.
- **Fix:** A member commits a table's dependency on a source before it shows that source's first change of it. So once a
  crashed member's lease has ended, the check skips the sources on which the table does not depend. Until then the error
  is transient.
- **Cost:** Such a relink waits for the end of the lease. It still fails if the table depends on that source.
- **Test:**
  `tests/system/regressions/replication/test_relink_from_crashed_member.py::test_new_writer_relinks_dropped_part_from_crashed_old_writer`,
  `tests/system/regressions/replication/test_relink_from_crashed_member.py::test_relink_ignores_damaged_member_without_the_table`
