# A follower mixes two writers' `Set` or `Join` tables with one name and UUID from format version 2, if they have no file number in common

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of [an earlier fix](equal_uuids_keep_log_table_stale.md).
- **Symptom:** One writer's first `INSERT` fails. The follower then returns the rows of both, although it is not ready
  for reads. Release 91f9ec8 has the bug too.
- **Cause:** Format version 2 let two writers create one name, and `FollowedTable::is_conflicted()` needs a data file name that both have.
  The feed does not give the origin of a ref.
- **Fix:** None for a name that the upgrade found with two writers; `blobpool tables` shows both. Rename or drop one of the tables.
  For any other name, the second `CREATE` [fails](../clickhouse-claims.md). Two options were rejected without being built. An ambiguous entry stops writes, but not reads,
  and `select-writer` would merge the tables. Hiding every name with two writers would also hide it on a follower of only one.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/test_upgraded_name_conflicts.py::test_reader_does_not_mix_join_tables_with_one_uuid_and_different_file_numbers`
