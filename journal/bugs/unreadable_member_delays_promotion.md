# The promotion of a table with several writers fails transiently while any member's head is throttled

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the fixes of promotions and relinks.
- **Symptom:** The old writer has a second writer's part that the new one lacks. `promote` is 503, without an effect,
  while the store throttles the head of a member without tables or rules.
- **Cause:** The [check for relayed drops](promotion_relays_drop_to_third_writer.md) reads every member, because
  only its state tells what it follows and retains.
- **Fix:** Only a part's writer drops or replaces it, so a promotion needs no search for dropped replicas, and that search is deleted.
  The upgrade makes a table with a dropped replica read-only until its writer is selected.
- **Test:**
  `tests/system/regressions/replication/test_promotion_with_third_members.py::test_promotion_succeeds_while_an_unrelated_member_is_unreadable`
