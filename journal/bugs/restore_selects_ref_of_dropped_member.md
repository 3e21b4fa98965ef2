# A restored table lacks the parts that a dropped member's table of that name had with equal content

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** A writer is dropped, and its replacement creates a table again and inserts the same rows. A restore from
  a follower's later snapshot succeeds, with `--to-table` too, but the table lacks those rows. After the restore of a
  dropped table, followers lack the whole table.
- **Cause:** The snapshot has both members' refs under one name. They do not diverge, so `select_ref()` takes the older
  one, whose tag has the UUID of the former table. Only the feed applies `CurrentDefinitions::is_superseded()`.
  Release 91f9ec8 refuses the manual snapshot instead.
- **Fix:** In the creation, reads and restore of a snapshot, a dropped member's ref also yields to one that differs only in
  its attributes (`select_snapshot_refs`). Listings of live tables are unchanged: their attributes would change without a change of position.
- **Cost:** A snapshot can show the remaining member's attributes for a part whose live listing shows the dropped member's.
- **Test:** `tests/system/regressions/clickhouse_restore/test_restore_after_member_drop.py`
