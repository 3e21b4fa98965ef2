# A former writer that has replicated a third member's drop cannot be promoted while the writer is down

Severity: other. Status: open.

- **Found by:** the simulator.
- **Symptom:** A member has handed a table over, and follows a third member that drops its replica of a part. `promote`
  fails with `conflict` and recommends a relink, which is a `conflict` too. Nothing is lost, and another member can be
  promoted. The released programs promoted it, and lost the part.
- **Cause:** The refusal of [a promotion that would replay drops](promotion_replays_old_replica_drops.md) needs a
  write as its remedy, and an old writer never writes a table that it has handed over.
- **Fix:** None; two were considered. Accepting the relink breaks that rule, and leaves a ref that the member cannot
  drop if the writer returns and merges the part. Restoring the part in the promotion duplicates rows if the third
  member has merged it, so it needs the operator's consent.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/test_promotion_scope.py::test_former_writer_is_promoted_after_it_relinks_a_dropped_replica`
