# A promotion relays an earlier drop of a replica to an indirect follower, which deletes the last ref of a dropped writer's part

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the fixes of promotions.
- **Symptom:** A spare drops its replica of a writer's part. A promotion between the spare and another member covers that table. The writer
  follows the new writer, or a follower of the old one. Its part disappears on every member.
- **Cause:** `find_dropped_parts()` [compared only](promotion_deletes_readers_last_ref.md) the two members and the old writer's direct
  followers. A member that never had the part still relays its drop.
- **Fix:** The promotion compares both members with each direct or indirect follower of the other (`FollowGraph`), and fails
  with `conflict` if a chain of follow rules would then bring it such a drop. A first fix compared only the own parts of third
  writers. An independent, model-run review showed that it missed a retained replica of a dropped writer.
- **Cost:** If one of the two has seen a third member's version that the other lacks, it loads every member's state, and again
  that of each source on a chain. Not timed.
- **Since then:** Only a part's writer drops it, so this state cannot arise, and the fix above is deleted.
- **Test:** `tests/system/regressions/replication/test_replica_drops.py::test_third_writer_keeps_its_part_after_a_promotion_among_its_followers`
