# ClickHouse refuses an INSERT with NOT_ENOUGH_SPACE although the disk cache could be evicted

Severity: other. Status: fixed.

- **Found by:** an intermittent failure of `test_clickhouse_writes_after_reading_more_than_the_disk_holds` in CI.
- **Symptom:** on a small state disk, one of several consecutive INSERTs failed.
- **Cause:** `statfs` added a periodic sample of the cache's size to the current free space, so parts that had entered the cache since the sample counted as used.
- **Fix:** `statfs` asks the member for the current size.
- **Cost:** one switch to the member's thread per `statfs`; not measured.
- **Test:** `tests/system/test_small_disk.py::test_statfs_counts_the_current_size_of_the_cache`
