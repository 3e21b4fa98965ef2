# A follower mixes two writers' `Set` or `Join` tables with one name and UUID, if they have no file number in common

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of [an earlier fix](equal_uuids_keep_log_table_stale.md).
- **Symptom:** One writer's first `INSERT` fails. The follower then returns the rows of both, although it is not ready
  for reads. Release 91f9ec8 has the bug too.
- **Cause:** `FollowedTable::is_conflicted()` needs a data file name that both writers have.
- **Fix:** Not attempted.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/test_equal_table_uuids.py::test_follower_hides_join_tables_with_one_uuid_and_different_file_numbers`
