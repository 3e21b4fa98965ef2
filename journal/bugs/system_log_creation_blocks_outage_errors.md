# An outage during the creation of a system log's table blocks every query

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** An outage during the creation of a system log's table blocks every query.
- **Cause:** ClickHouse holds the mutex of `system` during the commit, and the agent's listing needs it.
- **Fix:** The creation or rename of a table in `system` fails without the agent once its commit is overdue, and the
  next transaction reverts it. An earlier fix, 51a70ab, deferred the commit instead, and was reverted: a kill right
  after the acknowledged statement lost the table.
- **Cost:** Queries still wait for the 7 s until the call fails. A user's `ALTER` or `DROP` in `system` [still
  waits](ddl_waits_through_outage.md).
- **Test:** `tests/system/regressions/clickhouse_agent/test_interrupted_reads.py::test_outage_during_the_creation_of_a_system_log_blocks_no_query`,
  `tests/system/regressions/clickhouse_disk/test_interrupted_system_definitions.py::test_pool_has_the_tables_that_the_server_showed`
