# A failback of many single-table promotions never ends

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** With 600 handovers the lease lapsed during each acceptance.
- **Cause:** The acceptance rebuilt all filters once for each handover, without yielding.
- **Fix:** It rebuilds them once, and filters have no unsatisfiable clauses.
- **Cost:** none expected; not measured.
- **Test:** `tests/system/regressions/replication/test_promotion_plans.py::test_failback_of_many_single_table_promotions_ends`
