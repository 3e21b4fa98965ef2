# A retried drop applies twice on an indirect follower that replaces a dropped writer

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the fixes of promotions.
- **Symptom:** A writer's last transaction is a drop with an idempotency key. The writer is dropped and collected, and a member that
  followed it through a relay is promoted. A retry of the drop deletes a later, acknowledged part of that name.
- **Cause:** A regression of the [filter of inherited keys](inherited_key_acknowledges_collected_part.md). Without a cursor,
  `get_last_seen_sequence()` has only the version vectors, which a drop does not advance.
- **Fix:** `member drop` also saves the sequence of the member's last insert, and the keys after it are always
  inherited.
- **Cost:** None.
- **Since then:** [`member drop`](../member-drop.md) refuses to create this state, and the fix above is deleted.
- **Test:** `tests/system/regressions/maintenance/test_member_drop.py::test_writer_keeps_the_part_of_an_idempotency_key_until_a_promotion`
