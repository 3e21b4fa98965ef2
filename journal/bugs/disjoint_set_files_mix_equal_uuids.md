# A follower mixes two writers' `Set` or `Join` tables with one name and UUID from format version 2, if they have no file number in common

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of [an earlier fix](equal_uuids_keep_log_table_stale.md).
- **Symptom:** One writer's first `INSERT` fails. The follower then returns the rows of both, although it is not ready
  for reads. Release 91f9ec8 has the bug too.
- **Cause:** Format version 2 let two writers create one name, and a table with equal definitions was conflicted only if both had a data file of one name.
- **Fix:** The feed reports a definition of several writers as conflicted while several writers have data refs of its table (`PartTracker::has_several_writers`).
  Identical views have none, and stay visible. The agent cannot decide this from the refs' origins, because after a promotion one writer has several.
  Hiding every name with two writers would also hide it on a follower of only one.
- **Cost:** One lookup for each table of a transaction, and a pass over the refs of a table whose definition has several writers.
- **Test:**
  `tests/system/regressions/upgrade/test_upgraded_name_conflicts.py::test_reader_does_not_mix_join_tables_with_one_uuid_and_different_file_numbers`
