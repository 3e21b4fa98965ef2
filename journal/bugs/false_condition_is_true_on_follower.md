# With `optimize_using_constraints`, `1 = 0` is true for a followed Log table

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** With `optimize_using_constraints`, `1 = 0` is true for a followed Log table.
- **Cause:** The optimizer assumed the constraint `CHECK 0`.
- **Fix:** The constraint is `ignore()` of its own name.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_table_contents.py::test_false_condition_is_false_with_constraint_optimization`
