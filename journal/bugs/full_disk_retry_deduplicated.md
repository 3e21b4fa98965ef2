# After a full state disk, the retry of a deduplicated `INSERT` is acknowledged and discarded

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse under faults.
- **Symptom:** The table had no rows after the successful retry.
- **Cause:** The part's rename failed after ClickHouse had recorded the block in memory.
- **Fix:** Any failed rename of an inserted part puts a table with a deduplication log in doubt.
- **Cost:** One reload per such failure. Not measured.
- **Test:** `tests/system/regressions/clickhouse_disk/test_refused_statements.py::test_retry_after_a_full_state_disk_is_no_duplicate`
