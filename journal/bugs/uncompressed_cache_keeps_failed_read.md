# With `use_uncompressed_cache = 1`, a query can return zeros in the moment after an outage has failed a read

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** An outage failed a query with that setting. After the recovery, the same query succeeded with default
  values for a wide part's column. For a compact part or a `Nullable` column it kept failing.
- **Cause:** The agent cancels the query and then fails its read. Embedded ClickHouse takes that for the end of the
  file, and stores an empty block in the uncompressed cache.
- **Fix:** The agent drops both uncompressed caches *before* it fails a read. ClickHouse does not store a block whose
  load began before the drop. It still passes the block to queries that wait for the same load: two of three concurrent
  queries returned 0. So if a cancelled query has the setting, the agent cancels all that have it. A cache size of 0 had
  not helped, because the empty block has no weight, and drops every 20 ms after the failure had left a gap.
- **Cost:** A failed read empties those caches, and takes three more statements. A query with the setting can be
  cancelled although it needs no store, and in the embedded build waits if the agent may not drop the caches. Not
  measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_uncompressed_cache.py::test_query_after_an_outage_returns_the_stored_values`
