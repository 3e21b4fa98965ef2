# With a deduplication window, an INSERT of rows that `repair` has dropped succeeds and stores nothing

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The repeated INSERT was acknowledged, and the rows stayed absent.
- **Cause:** `repair` drops the part's ref, but its record stays in ClickHouse's deduplication log.
- **Fix:** When ClickHouse loads a pooled table, the mount cancels each record whose block is in no part. Records that
  `REPLACE PARTITION` leaves must still discard a retry, so a part that ClickHouse removes without a successor leaves an empty
  file in `removed_parts/`, until its records have left the log.
- **Cost:** One ref for each such part of a table with a deduplication window. Time was not measured. An earlier release wrote
  no such files, so its replaced rows are no longer deduplicated. A table of a local database, or with a second
  disk, keeps its records, because the mount may not see all its parts.
- **Test:**
  `tests/system/regressions/maintenance/test_repair_copies.py::test_rows_that_repair_has_dropped_are_not_deduplicated`, `tests/system/regressions/clickhouse_disk/test_deduplication_records.py`
