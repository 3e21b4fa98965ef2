# A writer that is paused during the `TRUNCATE` of a `Join` table can acknowledge it, although the new writer keeps the rows

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of the fixes of promotions.
- **Symptom:** The member is paused during the statement, its tables move, and it resumes. The statement succeeds, and the new writer has
  the rows. That happened in 1 of 12 runs of the test. A statement that begins after the pause fails.
- **Cause:** Unknown.
- **Fix:** Not attempted.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_truncate_during_pause.py::test_acknowledged_truncate_of_join_table_survives_failover`
