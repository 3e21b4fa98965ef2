# In an outage, a `Set` or `Join` table shows the rows of a failed `INSERT`, which a crash then removes

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run audit of [the recorded limits](recorded-limits.md).
- **Symptom:** The `INSERT` got a transient error, a query returned its row, and the table was empty after a restart.
- **Cause:** ClickHouse adds the rows to its memory before the file's commit, and queries of these tables make no call
  to the mount. A local disk does the same after an I/O error, but here every outage causes one.
- **Fix:** Not attempted. Proposed: refuse the `INSERT` at the creation of its file, or let it wait.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_failed_set_inserts.py::test_rows_that_are_shown_in_an_outage_survive_a_crash`
