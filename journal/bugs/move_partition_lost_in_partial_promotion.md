# A promotion of one table of a pending MOVE PARTITION loses or duplicates its rows

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** A promotion of one table of a pending MOVE PARTITION loses or duplicates its rows.
- **Cause:** Only that table's updates were rejected.
- **Fix:** Updates carry their commit group, which is rejected in all its tables. The table that stays is reloaded.
- **Cost:** That reload; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_statements.py::test_pending_move_is_rejected_in_both_tables`
