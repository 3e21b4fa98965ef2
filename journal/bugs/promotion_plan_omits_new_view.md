# A materialized view that is created during `promote --table` fails that command, or every insert into its source

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's promotions.
- **Symptom:** If the pattern selects the view's target, only that moves, and both servers refuse inserts into the source
  with `TABLE_IS_PERMANENTLY_READ_ONLY`. If it selects the source, `promote` exits with `conflict`, calls the pooled view
  local, and advises dropping it; a repetition succeeds. `RENAME` and `MODIFY QUERY` of a view cause that error too.
- **Cause:** The new writer computes the connected tables before the old one freezes them. `WriterChecks::check_handover()`
  then checks no view's target, and its error is transient only for [a temporary view](replacement_view_fails_promotion.md).
- **Fix:** The old writer refuses the handover with a transient error if it omits a pooled view of a moved source or target, so
  the command plans again.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_view_creation_during_promotion.py::test_source_accepts_inserts_if_the_target_of_its_new_view_is_promoted`,
  `tests/system/regressions/clickhouse_promotion/test_view_creation_during_promotion.py::test_promotion_succeeds_if_its_table_gets_a_pooled_view`
