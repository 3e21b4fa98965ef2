# A promotion from a recreated writer deletes a lagging reader's last ref of a part that the new writer once dropped

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the fixes of promotions.
- **Symptom:** A stopped reader lacks one insert into a table. A spare drops its replica of an older part, the writer is dropped and created
  again, and the spare is promoted. After its restart the reader drops that part, which no other member has.
- **Cause:** `find_parts_of_followers()` [omits every ref](promotion_deletes_readers_last_ref.md) of a follower that is behind, and does
  not read the retired log of the writer's predecessor instead.
- **Fix:** A lagging follower of an intact writer is compared too. The retired logs that it has yet to apply show which
  of its refs are obsolete.
- **Cost:** Not measured.
- **Since then:** Only a part's writer drops it, so this state cannot arise, and the fix above is deleted.
- **Test:** `tests/system/regressions/replication/test_replica_drops.py::test_promotion_keeps_a_part_that_the_new_writer_tried_to_change`
