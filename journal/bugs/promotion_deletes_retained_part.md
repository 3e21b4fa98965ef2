# A promotion deletes a retained replica in the old writer's table if its origin has dropped it

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of promotion and replication.
- **Symptom:** A writer follows a spare, gets its part of a table that both write, and removes the rule. The spare drops
  the part, and is promoted. The writer then drops the last ref. The released programs keep it.
- **Cause:** Since [the fix for replicated merges](replicated_merge_prevents_promotion.md), `remove_obsolete_refs()`
  omits from the check a ref that its own writer has dropped, even if the old writer no longer follows that member.
- **Fix:** The check omits a ref only if the old writer follows the member that has dropped it.
- **Cost:** Not measured.
- **Since then:** The check is deleted, and the rule has changed: an unfollowed replica stays its writer's, whose drop arrives with any later
  follow rule or promotion of its table. A member that must keep the part relinks it.
- **Test:**
  `tests/system/regressions/test_promotion_with_retained_replicas.py::test_old_writer_keeps_a_part_of_a_promoted_table_only_if_it_has_relinked_it`
