# `promote` misses a name collision with a local database

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** The tables were handed over, and no server could write them.
- **Cause:** Only tables' definitions were compared.
- **Fix:** The promotion fails with `conflict` before the handover. A failover leaves those tables with the old writer.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_promoted_views.py::test_promotion_into_local_database_has_no_effect`
