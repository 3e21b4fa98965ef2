# During an unfinished promotion of one table, a dropped replica in another prevents a promotion from the new writer

Severity: other. Status: fixed.

- **Found by:** the simulator, with `--seed 4340184` (`wrong_promotion_refusal`).
- **Symptom:** `db1` and `db2` both write `events`. `db2` has dropped its replica of a part of `db1`, and `db3` has
  replicated that drop. `db1` hands only `metrics` over to `db2`. Until `db2` accepts it, `promote --from db2` on `db3`
  fails with `conflict`: `db2` "still has" the part, although only `db1` does. If `db2` dies first, the refusal persists.
  Nothing is lost. 477ea6a6 behaves alike.
- **Cause:** `find_dropped_parts()` compares every promoted table with each member of `list_unaccepted_writers()`, not only
  the tables that its handover covers. It also reports the old writer as the holder instead of that member.
- **Fix:** Only a part's writer drops or replaces it, so a promotion needs no search for dropped replicas, and that search is deleted.
  The upgrade makes a table with a dropped replica read-only until its writer is selected.
- **Test:**
  `tests/system/regressions/replication/test_promotion_with_unaccepted_handover.py`,
  `tests/system/test_upgrade.py::test_table_with_a_dropped_replica_is_read_only_until_its_writer_is_selected`
