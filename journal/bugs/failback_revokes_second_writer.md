# A failback leaves the spare unable to write a table that both members wrote

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** Two members insert into one table. After a promotion and a failback, the second member's inserts get 409.
- **Cause:** `is_retained` (src/replication/handover/handover_plan.cc) is false for any table with another origin, so the failback's handover also moves the spare's own right to write.
- **Fix:** A promotion records the tables in which the new writer already has parts of its own
  (`Handover::shared_tables`), and the failback's grant covers them.
- **Cost:** 8 bytes in the handover for each such table. A promotion reads each table that has several writers up to the
  first own part.
- **Test:** `tests/system/regressions/replication/test_promotion_scope.py::test_second_writer_keeps_write_access_after_failback`
