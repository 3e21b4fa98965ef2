# A follower that polls the bucket makes a busy writer's lease lapse when the store's latency rises to 5 s

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the prepare write, backups and repairs.
- **Symptom:** Two clients inserted in a loop, and each request of the writer began to take 5 to 6 s. The lease lapsed in 10 of 10
  trials with a follower that could not reach the writer, and in 0 of 4 without one.
- **Cause:** The [earlier fix](reader_confirmation_lapses_slow_lease.md) recognizes a slow holder by its last commit, which was still fast.
  The follower confirms that batch while the next prepare write is in flight, which then needs two more requests.
- **Fix:** After a confirmation the holder sends a new write, whose lease begins then, instead of the old bytes. While the write that
  follows a commit has been pending for over 1 s, each hedge also reads the head, so the holder need not wait for its PUT to be refused.
- **Cost:** One GET per second during such a write.
- **Test:** `tests/system/regressions/replication/test_batch_confirmation.py::test_polling_follower_keeps_busy_writers_lease_when_latency_rises`
