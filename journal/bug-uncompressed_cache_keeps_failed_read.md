# With `use_uncompressed_cache = 1`, a query can return zeros in the moment after an outage has failed a read

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** An outage failed a query with that setting. After the recovery, the same query succeeded with default
  values for a wide part's column. For a compact part or a `Nullable` column it kept failing.
- **Cause:** The agent cancels the query and then fails its read. Embedded ClickHouse takes that for the end of the
  file, and stores an empty block in the uncompressed cache.
- **Fix:** Partial. After it has failed a read, the agent drops both uncompressed caches every 20 ms, until the
  cancelled queries have ended. A query before the next drop still finds the block, without a call to the mount.
- **Cost:** An outage empties those caches. Not measured. A cache size of 0 did not help, because the empty block has no
  weight.
- **Test:** `tests/system/regressions/test_uncompressed_cache.py::test_query_after_an_outage_returns_the_stored_values`
