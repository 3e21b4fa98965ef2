# A promoted `Null` table with a materialized view, and `UNION` in a constraint, refuses inserts until ClickHouse restarts

Severity: other. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet, for MergeTree tables.
- **Symptom:** Every `INSERT` fails with "UNION_DEFAULT must be normalized".
- **Cause:** `ATTACH TABLE name` does not normalize set operations.
- **Fix:** Partial. A table that is exchanged is [attached with its definition](promotion_changes_view_columns.md),
  which covers the constraints and TTLs of MergeTree and Log tables. A `Null`, `Set` or `Distributed` source of a view is
  attached under its own name, where the existing `.sql` file prevents that.
- **Cost:** One more statement for each such table.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_promoted_set_operations.py::test_tables_with_set_operations_accept_inserts_after_promotion`,
  `tests/system/regressions/clickhouse_promotion/test_promoted_set_operations.py::test_null_source_with_a_set_operation_accepts_inserts_after_promotion`
