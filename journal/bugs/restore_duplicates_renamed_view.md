# A restore after the rename of a materialized view with `TO` doubles every later INSERT

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** Both views existed, and each row was stored twice.
- **Cause:** `check_inner_tables` detects a rename only for a view with an inner table.
- **Fix:** The restore of any materialized view is refused while its UUID exists under a name that the restore
  does not replace. The check is repeated once the tables are suspended.
- **Cost:** A restore of a view reads all current definitions twice.
- **Test:**
  `tests/system/regressions/clickhouse_restore/test_restore_planning.py::test_restore_does_not_duplicate_a_renamed_view`
