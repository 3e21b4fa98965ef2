# One stopped relay blocks `min_position` for an applied write

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** A reader of two relays answered 503 while one was stopped.
- **Cause:** It needed an answer from every relay.
- **Fix:** A relay reports whether its path to the origin covers the table. One such answer suffices.
- **Cost:** none expected; not measured.
- **Test:** `tests/system/regressions/replication/test_min_position_relays.py::test_one_covering_relay_proves_position`
