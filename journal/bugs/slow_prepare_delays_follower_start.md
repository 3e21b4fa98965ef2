# A follower's start waits for the lease of a dead source whose last commit was slow

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of the prepare write, backups and repairs.
- **Symptom:** An insert was acknowledged after 5 s of throttling, its writer stopped, and a follower restarted. The follower
  served no table, not even its own, for 26 s, and for 29 to 30.3 s with a TTL of 25 s. Without the throttling it took 2.3 s.
- **Cause:** A starting follower awaits its source's unconfirmed batch. Since the [fix of a lapse](reader_confirmation_lapses_slow_lease.md),
  `has_slow_holder` forbids its confirmation if the prepare write took over a sixth of the TTL, so only the fence resolves it.
- **Fix:** A reader that waits for a batch confirms it, however slow its holder was.
- **Cost:** A starting follower that cannot reach a slow writer can make its lease lapse, as in earlier releases.
- **Test:** `tests/system/regressions/replication/test_batch_confirmation.py::test_restarted_follower_is_live_before_the_lease_of_its_dead_source_ends`
