# A relink from a crashed member fails if one of its sources is damaged, or has dropped the part after the crash

Severity: other. Status: open.

- **Found by:** an independent, model-run test of promotion and replication.
- **Symptom:** A writer is killed, and the promoted spare drops a part. A relink from the old writer, which still has
  it, stays `unproven`. A relink of a killed member's own part also fails if it follows a member with a damaged head,
  which never had the table. The released programs commit both.
- **Cause:** Since [the fix for stale relinks](bug-relink_from_follower_is_stale.md), `has_pending_drop()` counts drops
  after the source's head was fenced, which it cannot have shown, and returns every error of a followed member.
- **Fix:** None yet.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/test_relink_from_crashed_member.py::test_new_writer_relinks_dropped_part_from_crashed_old_writer`
