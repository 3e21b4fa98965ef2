# A new writer keeps the dropped parts of another writer that only the old writer had a follow rule for

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the catalog.
- **Symptom:** `a` and `c` write one API table, and `a` follows `c`. After a promotion from `a`, `b` lists the parts of `c`, also those that `c`
  drops later. Release b924020 does too, but `b` could drop them; now that is 409. A follow rule for `c` on `b` removes them.
- **Cause:** The new writer copies the old writer's replicas and links, but not its follow rules.
- **Fix:** Not attempted. `complete_move()` could link the new writer to each other writer whose refs it has. The simulator's
  `unrequested_handover` check rejects a link that no promotion has requested, so that invariant would have to change.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_promotion_of_shared_table.py::test_new_writer_applies_the_drop_of_another_writer`
