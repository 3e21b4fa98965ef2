# A failback omits a taken table that the spare once created

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** The spare creates two tables and hands them to the writer, which inserts into one. A promotion of the spare takes both, and the failback returns only that one.
- **Cause:** `is_taken_table` (src/replication/handover/handover_plan.cc) decides by the origins in the version vector, not by who was the writer at the handover.
- **Fix:** A promotion records the tables that return to their only origin (`Handover::returned_tables`), and a failback
  counts them as taken.
- **Cost:** 8 bytes in the handover for each such table.
- **Test:** `tests/system/regressions/replication/test_promotion_scope.py::test_failback_returns_a_table_that_the_spare_created`
