# With the query condition cache, an interrupted `DELETE` completes without deleting

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** With the query condition cache, an interrupted `DELETE` completes without deleting.
- **Cause:** After a failed read, ClickHouse cached that no row matches.
- **Fix:** `clickhouse-config` disables the cache.
- **Cost:** No query uses that cache. Speed was not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_interrupted_reads.py::test_interrupted_delete_fails_and_then_deletes_the_matching_rows`
