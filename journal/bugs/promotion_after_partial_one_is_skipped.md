# A full promotion after a partial one leaves two writers for new tables

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** After `promote --table` had moved all existing tables, a full `promote` succeeded without effect.
- **Cause:** One table that had already moved made the request count as a repetition.
- **Fix:** It is a repetition only if a handover covers the pattern itself.
- **Cost:** none expected; not measured.
- **Test:**
  `tests/system/regressions/replication/test_promotion_plans.py::test_full_promotion_after_partial_one_covers_later_tables`
