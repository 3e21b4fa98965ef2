# A table stays stale on a server whose promotion was reversed before it had ended

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** Every reload failed with "Paths cannot be exchanged".
- **Cause:** The promotion replaced the follower's `.sql` file, and the next handover removed it.
- **Fix:** Before each EXCHANGE or RENAME of a follower's table, the agent adds a stub if the name has no file.
- **Cost:** One call to the mount per reload. Not measured.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_demoted_tables.py::test_table_is_followed_after_cancelled_promotion`
