# After a restore, followers keep a Log table's reverted rows

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** After a restore, followers keep a Log table's reverted rows.
- **Cause:** A data file of unchanged size counted as an append.
- **Fix:** Only a file that grows does.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_table_contents.py::test_log_table_follows_a_transaction_that_keeps_its_file_sizes`
