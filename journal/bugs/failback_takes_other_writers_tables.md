# `--failback` takes another writer's tables

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** A spare had replaced two writers, and the first failback returned the tables of both.
- **Cause:** Any origin other than the present writer made a table count as taken from the requester.
- **Fix:** The table's right to write must have passed through the requester. A table that has only a rename record,
  which names no first writer, still returns to the first requester whose handover covers the name.
- **Cost:** none expected; not measured.
- **Test:** `tests/system/regressions/replication/test_promotion_plans.py::test_failback_returns_only_tables_taken_from_requester`
