# A promotion changes the columns of a materialized view with `TO` and `UNION`

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** The view got the columns of its query, durably: a `UInt64` of 1000 read as a `UInt8` of 232, and a column
  disappeared. With `SELECT *` of a source that had a new column, every `INSERT` failed instead.
- **Cause:** [An earlier fix](union_view_broken_by_promotion.md) ran `ALTER TABLE ... MODIFY QUERY`, which infers
  the columns again.
- **Fix:** The agent attaches such a view with its whole definition, under the swap name, and the mount turns the new
  file into a stub (`full_attach.cc`). If no follower's table exists for the exchange, a placeholder is attached first.
- **Cost:** One more statement for each such view, and four for a placeholder; not timed. A definition above the agent's
  `max_query_size` is logged, and fails until ClickHouse restarts.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_promoted_set_operations.py::test_view_keeps_its_columns_after_promotion_and_failback`,
  `tests/system/regressions/clickhouse_promotion/test_promoted_set_operations.py::test_view_keeps_its_columns_after_a_restore`,
  `tests/system/regressions/clickhouse_promotion/test_promoted_set_operations.py::test_view_whose_source_has_a_new_column_runs_after_promotion`
