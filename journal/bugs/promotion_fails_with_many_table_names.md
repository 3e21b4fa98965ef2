# `promote` from a live writer never ends after very many table names

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** After 12,000 dropped tables with names of 1,000 bytes, every attempt failed with status 413 from the
  peer.
- **Cause:** The request carried the version vector of every table that the new writer had seen.
- **Fix:** It omits the entries that the old writer's stored summary has. Those of other writers' tables that the old
  writer does not follow are still sent, and count against the 4 MiB of a peer message.
- **Cost:** none expected; not measured.
- **Test:** `tests/system/regressions/replication/test_promotion_plans.py::test_promotion_ends_after_many_dropped_tables`
