# After a reader's restart, its refreshable view stays empty until the next period

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** After a reader's restart, its refreshable view stays empty until the next period.
- **Cause:** The refresh read a placeholder. ClickHouse keeps the error until the next period.
- **Fix:** The agent lists such errors every 3 s, and repeats the load. The first version missed the refreshes that a placeholder fails with `UNKNOWN_IDENTIFIER` (5 of 30 runs on a loaded machine); those are repeated whenever the uptime has doubled.
- **Cost:** Two listings every 3 s. Speed was not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_table_contents.py::test_refresh_that_has_read_a_placeholder_is_repeated`
