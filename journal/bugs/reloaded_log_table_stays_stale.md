# A follower that was paused keeps a Log table's replaced rows

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A follower that was paused keeps a Log table's replaced rows.
- **Cause:** A data file of unchanged size counted as an append.
- **Fix:** Only a file that grows does.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_table_contents.py::test_log_table_follows_a_transaction_that_keeps_its_file_sizes`
