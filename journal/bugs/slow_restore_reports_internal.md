# A committed restore fails with a permanent error if ClickHouse needs over 15 s to load it

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** While the store throttles reads, a restore of a ClickHouse table commits, and fails with `internal`, which is not retried and should mean no effect. The table loads once the throttling ends. A restore of many tables on a busy machine can do the same.
- **Cause:** `TableRestorer::wait_until_loaded` converts the timeout's `outcome_unknown` to `internal`, even if the load is only pending.
- **Fix:** Every error after the commit is `outcome_unknown`, and names what ClickHouse is waiting for or has
  refused.
- **Cost:** A client retries until its timeout if ClickHouse refuses the table permanently.
- **Test:**
  `tests/system/regressions/clickhouse_restore/test_slow_restore.py::test_committed_restore_has_no_permanent_error`
