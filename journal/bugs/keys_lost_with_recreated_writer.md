# A retry applies twice if its writer was dropped and created again before the promotion

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the fixes of promotions.
- **Symptom:** A writer drops a part with an idempotency key, and is dropped and created again. Its follower is promoted, and takes over
  the table. A retry of the drop deletes a later, acknowledged part of that name.
- **Cause:** `load_writer_keys()` reads only the namespace that the handover names, and not the
  [saved keys](keys_lost_with_dropped_writer.md) of its predecessor.
- **Fix:** A promotion merges the keys of all namespaces of the old writer's name, and inherits those of the last ten
  minutes of writing.
- **Cost:** One read for each earlier namespace of that name.
- **Since then:** [`member drop`](../member-drop.md) refuses to create this state, and the fix above is deleted.
- **Test:** `tests/system/regressions/maintenance/test_member_drop.py::test_writer_keeps_the_part_of_an_idempotency_key_until_a_promotion`
