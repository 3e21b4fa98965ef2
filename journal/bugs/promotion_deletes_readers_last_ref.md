# A promotion removes from a reader the parts that the new writer once dropped and the old writer lacks

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A spare drops a replica, and is promoted. A reader then drops the part in three cases: the old writer is
  dropped, and the spare has no other part of the table; the old writer is dropped and created again; or the part is from
  another writer of the table. In the first two, the reader had the last ref.
- **Cause:** `find_dropped_parts()` examines the followers [only of a dropped writer](promotion_after_member_drop_deletes_part.md),
  and only the tables in which the old or the new writer has parts.
- **Fix:** The promotion compares with the old writer's followers in every covered table of which the new writer has
  seen a version that the old writer's state cannot show (`WriterState::lacks_version`). That includes a damaged old
  writer. A reader's [uncommitted replica](promotion_drops_uncommitted_replica.md) of a live writer's part is not covered.
- **Cost:** Such a promotion or failover loads every member's state, four at a time, and waits for one that is
  unreachable; not timed. If the writer is damaged, a follower that lacks one of its drops causes a refusal, and one
  that lacks one of its inserts into the table is not compared.
- **Since then:** Only a part's writer drops it, so this state cannot arise, and the fix above is deleted.
- **Test:** `tests/system/regressions/replication/test_replica_drops.py::test_promotion_keeps_a_part_that_the_new_writer_tried_to_change`
