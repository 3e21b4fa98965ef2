# A follower mixes two writers' `Set` or `Join` tables with one name and UUID, if they have no file number in common

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of [an earlier fix](equal_uuids_keep_log_table_stale.md).
- **Symptom:** One writer's first `INSERT` fails. The follower then returns the rows of both, although it is not ready
  for reads. Release 91f9ec8 has the bug too.
- **Cause:** Two writers could create one name, and `FollowedTable::is_conflicted()` needed a data file name that both have.
- **Fix:** The second `CREATE` [fails](../clickhouse-claims.md). Two such tables that format version 2 has stored still mix, until one
  writer renames or drops its own; `blobpool tables` shows both writers.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/test_equal_table_uuids.py::test_second_table_of_one_name_and_uuid_is_refused_until_the_first_is_dropped`
