# `promote` reports `outcome_unknown` if the old writer has dropped a ClickHouse table whose name another writer uses

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of restores.
- **Symptom:** Each attempt fails with "the agent lacks table", although the old writer's other tables become writable.
- **Cause:** The promotion reported the name because it had parts, although they were the other writer's, and then waited for
  ClickHouse to write it.
- **Fix:** Only an upgraded pool has two writers of one name. There, a promotion waits only for the tables that the member now writes.
- **Cost:** None.
- **Test:** `tests/system/regressions/upgrade/test_upgraded_name_conflicts.py::test_promotion_succeeds_after_the_old_writer_has_dropped_a_shared_table_name`
