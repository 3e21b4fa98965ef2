# At ClickHouse's limit of concurrent queries, queries with `use_uncompressed_cache = 1` wait through an outage

Severity: hang. Status: open.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** Stalled queries have reached `max_concurrent_queries_for_all_users`. They fail only when the outage ends,
  and the member logs `clickhouse_cancellation_failed`.
- **Cause:** ClickHouse refuses `SYSTEM DROP UNCOMPRESSED CACHE` with code 202, so `release_calls()` returns before it
  releases any call. That came with the fix of
  [uncompressed_cache_keeps_failed_read](bug-uncompressed_cache_keeps_failed_read.md).
- **Fix:** None. Repeating the statement with the concurrency limits disabled in its URL left the test failing, and was
  not kept. The embedded server can pass a setting only with a `SET` statement, to which the limit probably applies too.
  The causing fix stays, because it prevents a wrong answer.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_query_limit_in_outage.py::test_outage_fails_cache_users_at_the_query_limit`
