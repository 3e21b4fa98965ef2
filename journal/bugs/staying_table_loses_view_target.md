# A table that stays with its writer loses its view's target

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** No server accepted its INSERTs after a promotion.
- **Cause:** Only the inner table of a local view stayed.
- **Fix:** The target of a local view stays too if its source is stored in the pool. That of a local source, such as
  Kafka, still moves, so that a dead writer is replaceable.
- **Cost:** Fewer tables move.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_promoted_views.py::test_table_that_stays_keeps_its_view_targets`
