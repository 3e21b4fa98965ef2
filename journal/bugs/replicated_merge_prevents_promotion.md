# `promote` refuses a table with two writers if one has merged parts since the other stopped

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** It fails with `conflict`, "has dropped its replica", although the new writer has only replicated the merge. The relink that the error recommends would put the input of the merge beside its output. The released programs promote the member.
- **Cause:** A regression: `list_dropped_replicas` also counts the stale replicas that the old writer has of another origin. `plan_failover` uses the same check; that was not tested.
- **Fix:** The check omits a ref that a source of the old writer has dropped. Promotion and failover share it. A first
  version also omitted the drops of an origin that was no longer followed, and lost the replicas that had been kept.
- **Cost:** If a ref is in question, the promotion loads those members' states. Not measured.
- **Test:**
  `tests/system/regressions/server/test_false_refusals.py::test_promotion_ignores_the_replicated_merge_of_another_writer`
