# A new writer that uses one of its earlier table names again deletes a retained replica

Severity: lost data. Status: fixed.

- **Found by:** a model-run review of the code.
- **Symptom:** A reader stops following `a`, and retains a part that `a` then drops. `a` is promoted from a member that the reader follows, and
  creates the table again. At its next comparison of states, the reader drops the last ref.
- **Cause:** [The promotion's check](promotion_deletes_retained_part_of_new_table.md) covers the moved tables, but a claim adds links too.
- **Fix:** A claim that adds a link for a table that the member has had before runs the same check, and is refused without effect.
- **Cost:** Such a claim reads the pool's state, and every member's if a replica can be retained.
- **Test:** `RetainedReplicaTest.ClaimThatWouldLinkTheHolderToAnEarlierDropIsRefused`
