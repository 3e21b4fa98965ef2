# A follower that polls the bucket makes a writer's lease lapse at about 5 s of store latency

Severity: other. Status: open.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** With 5.5 s for each request of the writer, its lease lapsed after about 19 s.
- **Cause:** The follower rewrites the head to confirm its last batch. The writer's pending PUT then fails, and it needs
  two more requests.
- **Fix:** Not attempted. The writer must confirm a batch in the bucket before it acknowledges it, so that no reader
  does.
- **Cost:** That would double the commit latency. Not measured.
- **Test:** `tests/system/regressions/test_follower_state.py::test_polling_follower_keeps_slow_writers_lease`
