# A copy of one writer's ClickHouse table with `--origin` also gets the parts whose names only another writer has

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** Two live writers have a table of one name, and their reader restores one of them with `--to-table`. If the UUIDs are equal, the copy
  has rows of both. Otherwise its followers answer `UNKNOWN_TABLE`, and `DROP TABLE` leaves the other writer's parts in the pool. Release 91f9ec8 has the bug too.
- **Cause:** `copy_table` copies a name with one ref whatever its origin, and makes it an own ref. [A dropped member's parts](bug-restored_copy_is_absent_on_followers.md)
  are copied likewise.
- **Fix:** Not attempted.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/test_restore_with_origin.py::test_copy_of_one_origin_omits_the_other_writers_parts`
