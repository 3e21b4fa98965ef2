# A promotion during `CREATE OR REPLACE MATERIALIZED VIEW` fails with a permanent error

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** `promote` exits with `conflict`, and calls the view `_tmp_replace_*` local.
- **Cause:** `WriterChecks::check_handover()` takes every view that ClickHouse has and the handover lacks for local. The
  statement can create its temporary view after the handover's tables have been listed.
- **Fix:** The error is transient for such a name in a pooled database, so the promotion is repeated.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_promotion_during_replacement.py::test_promotion_succeeds_while_materialized_views_are_replaced`
