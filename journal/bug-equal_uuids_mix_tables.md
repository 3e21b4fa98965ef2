# A follower mixes the rows of two writers' tables that have the same name, definition and UUID

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** Tables with the rows (0, 1) and (0, 11, 12) read as (0, 1, 12) on a follower of both writers. Both had run
  `snapshot restore --table t --to-table copy`; an explicit `UUID` has the same effect.
- **Cause:** The agent detects a name of two writers by different UUIDs or definitions. A copy's UUID is derived only from
  its source's UUID and its own name.
- **Fix:** Not attempted. The feed reports equal refs of two origins as one, without an origin. It would have to tell two
  live writers from the equal refs that a promotion or restore leaves.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_equal_table_uuids.py::test_follower_hides_a_name_of_two_writers_with_one_uuid`
