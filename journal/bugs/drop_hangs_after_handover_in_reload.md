# `DROP TABLE ... SYNC` never ends after a failback, if the table was handed over during a restore or reload

Severity: hang. Status: fixed.

- **Found by:** generated SQL, seed 4100217, once; 39 replays passed. The test has the same symptom, and the seed's logs
  show the table in doubt just before the handover, so a reload was due.
- **Symptom:** The table disappears, but the statement does not return.
- **Cause:** A restore or reload unloads the table while it is still own, so `release_table()` keeps its entries. A
  handover before the next load started no demotion, so nothing removed them. The mount retained the parts that the new
  writer dropped, as unlisted entries. After the failback, those prevent the removal of the table's directory.
- **Fix:** The agent releases such a table once the mount has applied the handover (`TableDemoter::start_release()`). A
  promotion waits for that.
- **Cost:** None. A resumed mount keeps the entries that an earlier version has left.
- **Test:** `tests/system/regressions/clickhouse_restore/test_handover_during_restore.py::test_drop_ends_after_a_handover_during_a_restore_and_a_failback`
