# Relinks by a member that cannot reach a writer lapse its lease at 6 s of store latency

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** With a TTL of 20 s and 6 s on each request of an inserting writer, its lease lapsed in 5 of 5 runs. It
  lasted without the relinks, and at 5 s. Release 91f9ec8 lapses at 5 s too.
- **Cause:** `start_head_resolution()` confirms a [slow holder's batch](confirmation_lapses_busy_writers_lease.md)
  if a reader waits for it. By calculation, the holder's commit write, hedge interval, GET and new PUT then take 19 s,
  which exceeds the usable lease.
- **Fix:** Not attempted. Without the confirmation, those relinks would wait for the holder.
- **Cost:** None yet.
- **Test:**
  `tests/system/regressions/replication/test_awaited_confirmation.py::test_slow_holder_keeps_its_lease_while_relinks_await_its_batches`
