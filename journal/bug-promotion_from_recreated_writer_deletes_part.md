# A promotion from a re-created or damaged writer removes from its followers the parts whose replicas the new writer once dropped

Severity: lost data. Status: fixed.

- **Found by:** a model-run review of the code.
- **Symptom:** A spare drops its replica of a part, and the writer is then damaged, or dropped and created again.
  `promote` succeeded, although a reader would replicate the drop. It also succeeded from a dropped writer if the spare
  had dropped every replica of the table.
- **Cause:** [The comparison with the followers](bug-promotion_after_member_drop_deletes_part.md) ran only for a dropped
  writer, and only for tables in which the new writer had a part.
- **Fix:** It runs for every covered table of which the new writer has seen a version that the old writer's state cannot
  show (`WriterState::lacks_version`).
- **Cost:** Such a promotion loads every member's state, four at a time; not timed. Without the writer's log, a follower
  that lacks one of its drops causes a refusal, and one that lacks one of its inserts into the table is not compared.
- **Test:**
  `tests/system/regressions/test_promotion_after_member_drop.py::test_reader_keeps_part_of_the_predecessor_of_a_recreated_writer`,
  `tests/system/regressions/test_promotion_after_member_drop.py::test_promotion_from_a_damaged_writer_is_refused_after_a_replica_drop`,
  `tests/system/regressions/test_promotion_after_member_drop.py::test_promotion_is_refused_if_the_new_writer_has_dropped_the_whole_table`
