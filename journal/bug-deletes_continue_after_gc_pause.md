# A collector that cannot read `pool/state` keeps deleting garbage after `gc pause` has returned

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** Deletes continued at the full rate.
- **Cause:** The command returns when the collector's lease expires, which the leader never checks.
- **Fix:** not attempted. Check that expiry before each batch, and make it the deadline of the request.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_store_failure_reports.py::test_leader_with_an_expired_lease_deletes_nothing_after_a_pause`
