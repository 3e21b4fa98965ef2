# One read with `min_position` causes a storm of peer requests

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** Ten members with `--follow 'db*:events_*'` exhausted their connections.
- **Cause:** The receiver did not decode `filtered_relays`, so it asked every member that was not on its own path.
- **Fix:** It decodes that field.
- **Cost:** none expected; not measured.
- **Test:** `tests/system/regressions/replication/test_min_position_relays.py::test_filtered_relays_are_asked_once`
