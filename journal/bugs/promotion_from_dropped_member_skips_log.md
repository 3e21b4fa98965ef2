# A promotion from a dropped member does not apply that member's log

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** The new writer permanently lacked the last transactions.
- **Cause:** Such a handover has sequence 0, which every cursor has reached.
- **Fix:** The acceptance waits for the end of that log, unless it is damaged.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_dropped_origins.py::test_promotion_applies_log_of_dropped_writer`
