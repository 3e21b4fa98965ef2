# With `apply_patch_parts = 0`, a follower's `count()` of a `Merge` table includes rows of a lightweight `DELETE`

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** With `apply_patch_parts = 0`, a follower's `count()` of a `Merge` table includes rows of a lightweight
  `DELETE`.
- **Cause:** ClickHouse's refresh apparently recomputes the table's flag for deleted rows from the added parts alone.
- **Fix:** The generated profile has `optimize_trivial_count_query = 0`. A query that overrides both settings still gets
  the wrong count, as on any read-only disk with refreshes; a subquery would bypass a constraint.
  No statement sets the flag, and every refresh of the table's view disk resets it. A prototype
  put each table with a `_row_exists` column on a disk that is never refreshed, and reloaded it for every insert. The
  count was right, but with 500 parts an insert became visible after a median of 348 ms instead of 117 ms (20 inserts,
  on a loaded machine). Worse, a scalar subquery of 10 s then delayed the table's inserts and failed `/readyz?read`,
  with default settings, after any lightweight `DELETE`.
- **Cost:** `count()` of 20 million rows took 6.4 ms instead of 2.7 ms (medians of 15), through the implicit projection.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_table_contents.py::test_count_of_a_merge_table_omits_deleted_rows`
