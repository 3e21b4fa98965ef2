# A collector that cannot read `pool/state` keeps deleting garbage after `gc pause` has returned

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** Deletes continued at the full rate.
- **Cause:** The command returns when the collector's lease expires, which the leader never checks.
- **Fix:** The expiry of the lease is the deadline of every delete request, and the command also waits out the
  error of the leader's clock estimate. A request that the store has already received can still be applied
  later.
- **Cost:** `gc pause` takes 1.5 s longer if the leader does not release its lease. Deletes wait while the
  lease cannot be renewed.
- **Test:**
  `tests/system/regressions/server/test_store_failure_reports.py::test_leader_with_an_expired_lease_deletes_nothing_after_a_pause`
