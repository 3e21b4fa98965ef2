# With `use_uncompressed_cache = 1`, queries return zeros after an outage has failed a read

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** On a server with `uncompressed_cache_size` above 0, an outage fails a query with that setting. After the
  recovery, the same query succeeds with default values for a wide part's column. For a compact part or a `Nullable`
  column it keeps failing. Queries without the setting are right.
- **Cause:** The agent cancels the query and then fails its read. Embedded ClickHouse takes that for the end of the
  file, and stores an empty block in the uncompressed cache. `format_configuration` disables only the query condition
  cache.
- **Fix:** Not attempted. Proposed: set `uncompressed_cache_size` and `index_uncompressed_cache_size` to 0 in the
  configuration, or drop those caches after a failed read.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_uncompressed_cache.py::test_query_after_an_outage_returns_the_stored_values`
