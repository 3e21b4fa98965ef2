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
- **Test:** `tests/system/regressions/test_promotion_after_dropped_source.py::test_indirect_follower_inherits_the_key_of_a_dropped_writers_last_drop`
