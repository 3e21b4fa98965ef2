# Repeated damage in transit of a tiny file is reported as `corrupt`

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** With every GET damaged, about one read in 500 of a one-byte file gets a permanent error.
- **Cause:** `get_verified` takes four equal damaged bodies for damage at rest.
- **Fix:** The number of equal bodies depends on their size, so that independent flips of one bit agree with a
  probability of at most 2^-30. `fsck` and `repair` read through the same function. A proxy that damages every
  reply in the same way is indistinguishable from the store.
- **Cost:** Up to 11 GETs instead of 4 for a damaged range of under 128 bytes.
- **Test:**
  `tests/system/regressions/server/test_store_failure_reports.py::test_damage_in_transit_of_one_byte_is_transient`, and
  `test_deep_repair_keeps_parts_that_are_damaged_in_transit` in that file
