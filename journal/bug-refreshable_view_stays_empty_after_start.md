# After a reader's restart, its refreshable view stays empty until the next period

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** After a reader's restart, its refreshable view stays empty until the next period.
- **Cause:** The refresh read a placeholder. ClickHouse keeps the error until the next period.
- **Fix:** The agent lists such errors every 3 s, and repeats the load.
- **Cost:** Two listings every 3 s. Speed was not measured.
- **Test:** `tests/system/regressions/test_followed_table_contents.py::test_refresh_that_has_read_a_placeholder_is_repeated`
