# After a promotion, a `Buffer` table acknowledges rows that never reach its destination

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run review of ClickHouse's use cases.
- **Symptom:** `promote` succeeds and moves the destination. The rows in the old writer's `Buffer` table, and those of later
  inserts, stay in memory until that server stops.
- **Cause:** A `Buffer` table is local. The handover neither flushed it nor stopped its inserts, so each flush met a read-only table.
- **Fix:** While a server cannot write the destination, a materialized view with an absent target fails each insert into the
  `Buffer` table (`BufferGuards`). A handover attaches that guard, waits for earlier inserts, and flushes the table. Its second
  check, once the destination is read-only, fails unless the table is empty. Two options were rejected. Leaving the destination
  with the old writer would exclude the busiest tables from every failover. `DETACH` flushes too, but only logs a failed flush.
- **Cost:** The mount visits its definitions four times a second. Only a server with such a table gets statements.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_buffer_table_handovers.py`
