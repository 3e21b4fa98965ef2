# A planned promotion during `CREATE OR REPLACE TABLE` leaves a `_tmp_replace_*` table, which must be dropped manually

Severity: other. Status: open.

- **Found by:** a model-run review of the tables that generated SQL drops before its check of reclamation.
- **Symptom:** The statement fails, and the original table is intact. The temporary table stays in the pool until a
  `DROP TABLE` on the new writer.
- **Cause:** The handover moves the temporary table too, so the former writer can no longer drop it.
- **Fix:** Not attempted.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_promotion_during_replacement.py::test_promotion_leaves_no_table_of_a_failed_replacement`
