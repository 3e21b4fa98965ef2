# A restore of a whole snapshot rolls back the mount's private table

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A local database's rows, a `FREEZE` copy and a newer database's definition were deleted.
- **Cause:** Only the plan for ClickHouse excluded private tables, and only if the snapshot had a ClickHouse
  table and the member a mount.
- **Fix:** The member itself skips them, unless the request names one.
- **Cost:** Files in the root of a mount are restored only with `--table .mount.MEMBER`.
- **Test:** `tests/system/regressions/clickhouse_restore/test_restore_planning.py::test_whole_restore_keeps_the_private_table`
