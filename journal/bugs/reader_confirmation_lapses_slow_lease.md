# A follower that polls the bucket makes a writer's lease lapse at about 5 s of store latency

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** With 5.5 s for each request of the writer, its lease lapsed after about 19 s.
- **Cause:** The follower rewrites the head to confirm its last batch. The writer's pending PUT then fails, and it needs
  two more requests.
- **Fix:** A commit write shows how long its [prepare write](../prepare-write.md) took. No reader confirms the batch if that was
  over a sixth of the TTL, unless it waits for the batch to become live or to prove a relink. Without that exception, an
  independent, model-run test found a restarted follower of a stopped writer not live for 26 s.
- **Cost:** If such a slow writer dies, followers that lack its last batch get it only at the fence, 2 to 4 s after the
  lease. Not measured. A latency that [begins while the writer is busy](confirmation_lapses_busy_writers_lease.md) can still meet one confirmation, and so can
  a slow writer that a starting follower cannot reach. That page has the holder's side of the fix.
- **Test:** `tests/system/regressions/replication/test_follower_state.py::test_polling_follower_keeps_slow_writers_lease`
