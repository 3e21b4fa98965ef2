# At ClickHouse's limit of concurrent queries, queries with `use_uncompressed_cache = 1` wait through an outage

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** Stalled queries have reached `max_concurrent_queries_for_all_users`. They fail only when the outage ends,
  and the member logs `clickhouse_cancellation_failed`.
- **Cause:** ClickHouse refuses `SYSTEM DROP UNCOMPRESSED CACHE` with code 202, so `release_calls()` returns before it
  releases any call. That came with the fix of
  [uncompressed_cache_keeps_failed_read](uncompressed_cache_keeps_failed_read.md).
- **Fix:** The agent repeats a refused `SYSTEM DROP` with the users' concurrency limits disabled in its URL. The
  embedded server has no settings per statement, so it keeps a connection on which it has disabled them at its start; a
  `SET` at the limit had failed. No setting overrides `max_concurrent_queries` or a missing grant. The agent then still
  fails the read if ClickHouse lacks the function `chdb`, because only the embedded build caches a failed read.
- **Cost:** Up to three more statements after a refusal. Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_query_limit_in_outage.py::test_outage_fails_cache_users_at_the_query_limit`,
  `tests/system/regressions/clickhouse_disk/test_standalone_server.py::test_outage_fails_a_cache_user_although_the_server_refuses_to_drop_the_cache`
