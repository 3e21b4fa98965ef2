# After a refused `promote`, a later crash brings truncated rows back

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse under faults.
- **Symptom:** Truncated tables had 4 to 14 rows after a restart.
- **Cause:** The read-only phase refused both the rename and the removal of committed `tmp_insert_*` parts, which a
  later recovery published.
- **Fix:** `check_handover` also runs before the tables become read-only. If a handover is still cancelled afterwards,
  each table that has refused a change is in doubt as soon as it is writable, which withdraws its early commits and
  reloads it (`test_table_is_reloaded_after_a_cancelled_handover_has_refused_its_statement`).
- **Cost:** One more query per promotion. Without `--clickhouse-url`, such a table needs a restart of ClickHouse. Not
  measured.
- **Test:** `tests/system/regressions/clickhouse_disk/test_refused_statements.py::test_refused_promotion_fails_no_insert`
