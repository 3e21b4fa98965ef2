# A follower that refuses a table proves its stale refs for a relink

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** A follower shows a merge, crashes, and restarts while its source is unreadable. A relink from it gets 404
  for the merge's output, and 200 for its input.
- **Cause:** The proof server did not call `get_table_availability()`.
- **Fix:** It does. The proof then comes from the bucket, and needs the source too.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/replication/test_relink_from_follower.py::test_relink_is_unproven_while_the_follower_refuses_the_table`
