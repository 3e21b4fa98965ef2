# A writer that is paused during the `TRUNCATE` of a `Join` table can acknowledge it, although the new writer keeps the rows

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the fixes of promotions.
- **Symptom:** The member is paused during the statement, its tables move, and it resumes. The statement succeeds, and the new writer has
  the rows. That happened in 1 of 12 runs of the test. A statement that begins after the pause fails.
- **Cause:** The statement removes the table's directory, and is committed when it creates that again. If the removal
  followed the handover, it ended the directory's binding to its table, so the creation succeeded in the private table.
  Delaying ClickHouse's calls with `strace` showed that.
- **Fix:** The removal of a directory keeps the binding, unless its table was dropped.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_agent/test_truncate_during_pause.py::test_acknowledged_truncate_of_join_table_survives_failover`
