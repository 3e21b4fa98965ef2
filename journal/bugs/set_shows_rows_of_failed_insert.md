# ClickHouse's own, also on a local disk: a `Set` or `Join` table shows the rows of a failed `INSERT`, as in an outage or a promotion, until a restart

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run audit of [the recorded limits](../recorded-limits.md).
- **Symptom:** The `INSERT` got a transient error, a query returned its row, and the table was empty after a restart.
  In a planned promotion, the old writer showed the rows of refused inserts into a `Join` table for up to 0.5 s, or 4 s
  with a stalled store. A query that delays the demotion extends that time. Without the pool, on a local disk, both engines
  showed 5 rows of an `INSERT` whose sixth row threw, and none after a restart.
- **Cause:** ClickHouse adds the rows to its memory before the file's commit, and queries of these tables make no call
  to the mount. A local disk does the same after an I/O error, but here every outage causes one.
- **Fix:** None exists in the mount. With the member stopped by `SIGSTOP`, so that no call could return, queries of both
  engines returned the row of a running `INSERT`. So a refusal of its first call, the creation of its file, is too late,
  and a wait shows the row just as long. Only a kill of ClickHouse, or a `DETACH` with its permanent errors, would hide
  it sooner. ClickHouse's source confirms the order: `SetOrJoinSink::consume` calls `insertBlock` before `writeFile`.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_disk/test_failed_set_inserts.py::test_rows_that_are_shown_in_an_outage_survive_a_crash`,
  `tests/system/regressions/clickhouse_disk/test_refused_join_inserts.py::test_former_writer_shows_no_row_of_a_refused_insert`
