# After one refused statement of the agent, a former writer lacks its table

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of promotions with faults between the agent and ClickHouse.
- **Symptom:** In a demotion, ClickHouse refuses one `EXCHANGE TABLES` or the listing of queries before it, as at
  `max_concurrent_queries`. Queries of that table on the former writer then get `UNKNOWN_TABLE` indefinitely.
- **Cause:** `TableDemoter::try_replacement` detaches the table instead. `Replica::install_view` attaches the follower's
  table with the UUID that the one under the swap name still has. That fails with error 49 after ClickHouse has written
  the definition, and the file fails each later `ATTACH` with error 57.
- **Fix:** A failed exchange is repeated with a new follower's table. The demoter detaches the table only after three
  failures, and the agent removes a follower's definition that has no table.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/clickhouse_promotion/test_handover_statement_errors.py::test_former_writer_follows_its_table_after_a_refused_exchange`
