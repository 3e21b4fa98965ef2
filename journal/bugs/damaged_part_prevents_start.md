# One damaged part prevents every start of the writer's ClickHouse

Severity: crash. Status: fixed.

- **Found by:** the project's earlier tests; an independent, model-run test reproduced it.
- **Symptom:** With one blob overwritten, no table of the server was available.
- **Cause:** With `async_load_databases = false`, one table's load error fails the start.
- **Fix:** The mount records the tables whose reads failed during a start, and masks them at the next one. The agent
  then retries their loads until the part is readable or repaired.
- **Cost:** One start still fails on each new mount, and more if ClickHouse has not reached every damaged table.
  Verifying all parts first would delay every start.
- **Test:** `tests/system/regressions/clickhouse_agent/test_failed_table_loads.py::test_damaged_table_fails_its_own_queries_until_it_is_readable`
