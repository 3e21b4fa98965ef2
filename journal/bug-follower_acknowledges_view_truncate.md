# A follower acknowledges `TRUNCATE` of a materialized view, and does nothing

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A follower acknowledges `TRUNCATE` of a materialized view, and does nothing.
- **Cause:** ClickHouse ignores it for a view with `TO`, without a call to the mount.
- **Fix:** Not attempted.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_followed_table_contents.py::test_follower_refuses_to_truncate_a_materialized_view`
