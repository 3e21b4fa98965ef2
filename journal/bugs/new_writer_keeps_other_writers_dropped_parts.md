# A new writer keeps the dropped parts of another writer that only the old writer had a follow rule for

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the catalog.
- **Symptom:** `a` and `c` write one API table, and `a` follows `c`. After a promotion from `a`, `b` lists the parts of `c`, also those that `c`
  drops later. Release b924020 does too, but `b` could drop them; now that is 409. A follow rule for `c` on `b` removes them.
- **Cause:** The new writer copies the old writer's replicas and links, but not its follow rules.
- **Fix:** The completion of a move links the new writer to each other writer whose refs it has had, if an old writer has had them too and
  still receives that writer's drops, directly or through relays. The simulator derives the permitted links from the catalog's completed moves
  (`unrequested_handover`), and requires them (`other_writer_not_linked`, which failed in 20 of 607 seeds before the fix).
- **Other options:** A link to every other writer would show parts that neither member had. A link to every writer whose refs the new writer has
  would undo a `follow remove`, and later delete the retained replicas.
- **Cost:** If the new writer has such refs, the move reads the old writers' states, or [every member's](promotion_deletes_retained_part_of_new_table.md).
- **Test:** `tests/system/regressions/replication/test_promotion_of_shared_table.py::test_new_writer_applies_the_drop_of_another_writer`,
  `CatalogTest.NewWriterFollowsAWriterThatTheOldWriterFollowsThroughARelay`
