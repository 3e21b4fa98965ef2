# With a deduplication window, an INSERT of rows that `repair` has dropped succeeds and stores nothing

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The repeated INSERT was acknowledged, and the rows stayed absent.
- **Cause:** `repair` drops the part's ref, but its record stays in ClickHouse's deduplication log.
- **Fix:** not attempted. `repair` should remove the records that the part covers, through the mount if the
  writer runs. Removing every record without a part when a table loads could duplicate a retried INSERT after
  `MOVE PARTITION`.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_repair_copies.py::test_rows_that_repair_has_dropped_are_not_deduplicated`
