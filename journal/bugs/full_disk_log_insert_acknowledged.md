# With a full state disk, a Log `INSERT` is acknowledged and corrupts the table

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse under faults.
- **Symptom:** Scans failed permanently with "Checksum doesn't match".
- **Cause:** Embedded ClickHouse ignores a failed write. The mount repeated the error only at that file's `fsync` or
  rename, and a Log table renames only `sizes.json`.
- **Fix:** That rename fails after a failed write to a data file, and the table is reloaded, which truncates its files.
- **Cost:** One reload per such failure. Not measured.
- **Test:** `tests/system/regressions/clickhouse_disk/test_refused_statements.py::test_log_insert_fails_on_a_full_state_disk`
- **An intermittent test:** StripeLog closes its data file after the commit, which starts the commit timer. If that fires during
  the test's `INSERT`, it frees the spool's memory, and no write fails. With that order forced, 12 of 12 inserts succeeded, and
  all 14,001 rows survived a kill. The test now commits first.
