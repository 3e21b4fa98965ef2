# A follower mixes the rows of a re-created writer's table with those of its dropped predecessor, if both have one name and UUID

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of [the fix for live writers](equal_uuids_mix_tables.md).
- **Symptom:** The writer reads its own row, and its follower both. Two restores to one `--to-table` also give equal
  UUIDs. Release 91f9ec8 has the bug too.
- **Cause:** `CurrentDefinitions::update_table()` tells origins apart by their writer's name, which both members have.
- **Fix:** Not attempted.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/test_equal_table_uuids.py::test_follower_omits_the_rows_of_a_recreated_writers_predecessor`
