# A promotion during `CREATE OR REPLACE TABLE` leaves a `_tmp_replace_*` table if the new writer's member restarts before dropping it

Severity: other. Status: fixed.

- **Found by:** a model-run review of the tables that generated SQL drops before its check of reclamation.
- **Symptom:** The statement fails, and the original table is intact. The temporary table stays in the pool until a
  `DROP TABLE` on the new writer.
- **Cause:** The handover moves the temporary table too, so the former writer can no longer drop it.
- **Fix:** The last step of a promotion drops a table whose name has ClickHouse's form, `_tmp_replace_`, 16 hexadecimal digits and a
  suffix. Such a table has either the rows of a statement that must fail, or those that the statement has already replaced. The
  mount records the pending promotion whenever such a definition comes from the pool, so also at its own start. The table stays
  if ClickHouse refuses the drop, which is logged as `clickhouse_drop_failed`.
- **Cost:** A promotion, or the start of a mount, also drops such a table that a crash has left.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_promotion_during_replacement.py::test_promotion_leaves_no_table_of_a_failed_replacement`,
  `tests/system/regressions/clickhouse_disk/test_replacement_table_after_restart.py::test_temporary_table_is_dropped_after_a_restart_of_the_new_writer`
