# A promotion is refused for a drop that a relay has yet to pass on

Severity: other. Status: fixed.

- **Found by:** the simulator (`wrong_promotion_refusal`), in one of 2,500 seeds.
- **Symptom:** A member drops its own part, and is promoted. An old writer follows it through a relay that lags. `promote`
  fails with `conflict`, and recommends relinking the dropped part.
- **Cause:** `remove_obsolete_refs()` looked for the drop only in a member's direct sources.
- **Fix:** It follows the whole chain of sources. That replaces two separate checks of such chains.
- **Cost:** While a ref still appears endangered, it loads the state of each further source. Not timed.
- **Since then:** Only a part's writer drops it, so this state cannot arise, and the fix above is deleted.
- **Test:** `tests/system/regressions/replication/test_replica_drops.py::test_third_writer_keeps_its_part_after_a_promotion_among_its_followers`
