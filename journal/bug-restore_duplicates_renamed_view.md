# A restore after the rename of a materialized view with `TO` doubles every later INSERT

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** Both views existed, and each row was stored twice.
- **Cause:** `check_inner_tables` detects a rename only for a view with an inner table.
- **Fix:** not attempted. Refuse the restore of every renamed materialized view.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_restore_planning.py::test_restore_does_not_duplicate_a_renamed_view`
