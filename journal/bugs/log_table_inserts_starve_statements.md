# Dozens of concurrent inserts into one Log-family table starve its other statements

Severity: hang. Status: open.

- **Found by:** generated SQL, seed 4100106.
- **Symptom:** With 24 clients on a StripeLog table, an `INSERT` and a `SELECT` waited for two minutes, without a fault.
  In the test, a `SELECT` exceeds a `lock_acquire_timeout` of 10 s. On a local disk the test passes.
- **Cause:** An `INSERT` holds the table's exclusive lock during its commit, and ClickHouse does not grant that lock in
  the order of arrival.
- **Fix:** None. The commit must precede the acknowledgement, and the insert's last file system call is under the lock.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/test_log_table_contention.py::test_select_gets_the_lock_of_a_log_table_beside_inserts`
