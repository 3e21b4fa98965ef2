# A `Log` table refuses inserts after a restore has emptied it and replaced its definition

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the operator's commands.
- **Symptom:** A snapshot has two empty `Log` tables, which are then filled and exchanged. After its restore, every `INSERT`
  fails with `FILE_DOESNT_EXIST`. Release 91f9ec8 does not have this bug.
- **Cause:** The feed removes emptied directories after its additions, except those of pooled tables. A new definition
  counts as pooled only after its recovery, which follows that removal.
- **Fix:** A directory stays while a definition has its UUID.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_restore/test_restored_empty_log_table.py::test_exchanged_log_tables_accept_inserts_after_a_restore`
