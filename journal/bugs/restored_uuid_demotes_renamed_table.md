# A renamed table refuses `ALTER`, and can stay stale after a promotion, if another member restores its old name

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** `db1` renames a table and creates another under the old name. `db2` promotes that name, and restores it
  from before the rename. `ALTER` of the renamed table then fails on `db1`; release 91f9ec8 accepts it. If `db1`'s member
  is killed, replaced and resumed, its ClickHouse keeps the renamed table until a restart: `count()` is stale, and a
  failback exits with status 75. After an earlier failback and an `EXCHANGE` on `db2`, an `INSERT` into that stale table
  is then acknowledged and lost. The release has these symptoms too.
- **Cause:** The restored table has the renamed one's UUID. `PendingHandovers::observe_change()` records a demotion of
  that UUID under the restored name, although the UUID is bound to another table.
- **Fix:** It records no demotion while a committed own table of another name has the UUID. The symptoms after a resume
  did not recur in one run of each of four original reproductions.
- **Cost:** Not measured.
- **Test:** Of the `ALTER` only:
  `tests/system/regressions/clickhouse_restore/test_restored_table_uuid.py::test_renamed_table_accepts_an_alter_after_a_restore_of_its_old_name`
