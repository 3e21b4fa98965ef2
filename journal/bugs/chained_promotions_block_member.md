# Chained single-table promotions block a member

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** After 3 times 40 promotions along a chain, the first writer stopped answering, also after a restart.
- **Cause:** Its filter kept every intersection of patterns, 64,000 of them, although none could match a table.
- **Fix:** An intersection with incompatible literals or prefixes is discarded.
- **Cost:** A filter that loses a clause changes its checksum, which costs one state comparison after the upgrade. Not
  measured.
- **Test:** `tests/system/regressions/replication/test_promotion_plans.py::test_member_starts_after_chained_single_table_promotions`
