# A Log table with a repeated `disk` setting counts as pooled, although its rows are local

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's plain use.
- **Symptom:** Followers showed an empty table, as did the writer after a disk loss. The same happened to a `Set` with
  `persistent = 0.0`.
- **Cause:** The classifier took the last value of a repeated setting, and the Log engines take the first. It took only
  `0` and `false` for false.
- **Fix:** The classifier reads both as ClickHouse does. Stored tables of these kinds are now local.
- **Cost:** None known; not measured.
- **Test:** `tests/system/regressions/clickhouse_disk/test_table_placement.py::test_first_disk_of_a_log_table_decides_its_placement`
