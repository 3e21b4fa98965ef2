# A promotion relays an earlier drop of a replica to an indirect follower, which deletes the last ref of a dropped writer's part

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of the fixes of promotions.
- **Symptom:** A spare drops its replica of a writer's part. A promotion between the spare and another member covers that table. The writer
  follows the new writer, or a follower of the old one. Its part disappears on every member.
- **Cause:** `find_dropped_parts()` [compares only](bug-promotion_deletes_readers_last_ref.md) the two members and the old writer's direct
  followers. A member that never had the part still relays its drop.
- **Fix:** Partial. The promotion also compares both members with each third writer of a covered table, and fails with `conflict`
  if a chain of follow rules would then bring it such a drop.
- **Still open:** A replica that an indirect follower has retained is not compared. An independent, model-run review
  reproduced its loss with a third writer that `member drop` had removed.
- **Cost:** It loads the state of each third writer. Not timed.
- **Test:** `tests/system/regressions/test_promotion_relayed_drops.py::test_third_writer_keeps_own_part_whose_replica_the_spare_has_dropped`,
  `tests/system/regressions/test_promotion_relayed_drops.py::test_indirect_follower_keeps_the_last_ref_of_a_dropped_writers_part`
