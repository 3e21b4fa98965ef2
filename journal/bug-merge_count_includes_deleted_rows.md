# With `apply_patch_parts = 0`, a follower's `count()` of a `Merge` table includes rows of a lightweight `DELETE`

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** With `apply_patch_parts = 0`, a follower's `count()` of a `Merge` table includes rows of a lightweight
  `DELETE`.
- **Cause:** ClickHouse's refresh apparently recomputes the table's flag for deleted rows from the added parts alone.
- **Fix:** None. No statement sets the flag, and every refresh of the table's view disk resets it. Such a table would
  need a disk that is never refreshed, and a reload per insert. A profile with `optimize_trivial_count_query = 0` would
  slow down unrelated tables, and a query can override it. Neither was built.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_followed_table_contents.py::test_count_of_a_merge_table_omits_deleted_rows`
