# Repeated damage in transit of a tiny file is reported as `corrupt`

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** With every GET damaged, about one read in 500 of a one-byte file gets a permanent error.
- **Cause:** `get_verified` takes four equal damaged bodies for damage at rest.
- **Fix:** not attempted. Require more equal bodies for a short range.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_store_failure_reports.py::test_damage_in_transit_of_one_byte_is_transient`
