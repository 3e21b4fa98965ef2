# `promote` reports `outcome_unknown` if the old writer has dropped a ClickHouse table whose name another writer uses

Severity: other. Status: open.

- **Found by:** an independent, model-run test of restores.
- **Symptom:** Each attempt fails with "the agent lacks table", although the old writer's other tables become writable.
- **Cause:** Not isolated. The error comes from `table_handovers.cc`.
- **Fix:** Not attempted, for lack of time.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_restore_with_origin.py::test_promotion_succeeds_after_the_old_writer_has_dropped_a_shared_table_name`
