# After a promotion, a pending mutation read a stale table, and deleted the wrong rows

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** A `DELETE ... NOT IN (SELECT ...)` deleted acknowledged rows, because its subquery read the follower's
  older table.
- **Cause:** Tables were loaded independently, and a mutation starts at its table's ATTACH.
- **Fix:** A table is loaded only after those that its definition and mutations name, directly or through other
  definitions. No order exists for a cycle, such as a mutation that reads its own table. The mount then refuses that
  table's merges and mutations, until the whole cycle is loaded and no earlier attempt is running.
- **Cost:** A slow query of one table delays those that name it. In a cycle, a mutation can fail with `EAGAIN`, and
  ClickHouse repeats it. Not measured.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_promoted_views.py::test_pending_mutation_reads_current_table`,
  `tests/system/regressions/clickhouse_promotion/test_promoted_views.py::test_mutations_that_name_each_other_read_current_tables`,
  `tests/system/regressions/clickhouse_promotion/test_promoted_views.py::test_pending_mutation_reads_current_rows_of_its_own_table`
