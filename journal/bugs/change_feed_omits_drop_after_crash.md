# The change feed omits a drop after a follower's crash

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** A client kept a merge's input beside its output.
- **Cause:** The client had listed a relink that was not durable. The next process compared whole states, and never
  logged that part.
- **Fix:** The feed answers 404 at a replicated transaction that skips versions.
- **Cost:** Clients list again after every such comparison, also one without a crash.
- **Test:** `tests/system/regressions/replication/test_follower_state.py::test_change_feed_ends_at_state_comparison`
