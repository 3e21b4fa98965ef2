# A materialized view is unreadable on followers if its `DEFINER` has no grant on its inner table

Severity: other. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A materialized view is unreadable on followers if its `DEFINER` has no grant on its inner table.
- **Cause:** The follower names the inner table with `TO`, so ClickHouse authorizes the definer on it.
- **Fix:** Not attempted. `SQL SECURITY NONE` would widen access.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_follower_access_control.py::test_materialized_view_with_a_restricted_definer_is_readable`
