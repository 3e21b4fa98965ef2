# A promotion relays an earlier drop of a replica to a third writer, which deletes its own part

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of the fixes of promotions.
- **Symptom:** A spare drops its replica of a writer's part. A promotion between the spare and another member covers that table. The writer
  follows the new writer, or a follower of the old one. Its part disappears on every member.
- **Cause:** `find_dropped_parts()` [compares only](bug-promotion_deletes_readers_last_ref.md) the two members and the old writer's direct
  followers. A member that never had the part still relays its drop.
- **Fix:** Not attempted.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_promotion_relayed_drops.py::test_third_writer_keeps_own_part_whose_replica_the_spare_has_dropped`
