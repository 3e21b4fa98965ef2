# After one failed statement of the agent, a promoted table stays read-only

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of promotions with faults between the agent and ClickHouse.
- **Symptom:** The new writer's ClickHouse refuses one `EXCHANGE TABLES`, as at `max_concurrent_queries`, or the reply
  to the preceding `ATTACH TABLE` is lost. The table then has no writer, and the new one keeps serving its follower's
  copy. The agent repeats "Mapping for table with UUID=... already exists" indefinitely.
- **Cause:** `TablePromoter::exchange_table` is repeated from `prepare_load`, while the table is attached under its swap
  name. `TableStatements::reserve_uuid` accepts only error 57 for a known UUID, but ClickHouse gives 49 for an attached
  table.
- **Fix:** A promotion reserves the UUID once. The reservation has a fixed name, so a retry detaches it too.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/clickhouse_promotion/test_handover_statement_errors.py::test_promoted_table_becomes_writable_after_a_refused_exchange`
