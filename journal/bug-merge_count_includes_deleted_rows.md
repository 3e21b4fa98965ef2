# With `apply_patch_parts = 0`, a follower's `count()` of a `Merge` table includes rows of a lightweight `DELETE`

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** With `apply_patch_parts = 0`, a follower's `count()` of a `Merge` table includes rows of a lightweight
  `DELETE`.
- **Cause:** ClickHouse's refresh apparently recomputes the table's flag for deleted rows from the added parts alone.
- **Fix:** Not attempted. Every refresh of the table's view disk resets the flag, and no statement sets it. Such a table
  would need a disk that is never refreshed, and a reload per insert.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_followed_table_contents.py::test_count_of_a_merge_table_omits_deleted_rows`
