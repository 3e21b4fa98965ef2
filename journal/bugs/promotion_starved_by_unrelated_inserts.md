# Unrelated INSERTs on the new writer block a promotion

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** The promoted source refused inserts for as long as other clients inserted.
- **Cause:** A view's retired copy has an empty query, which counted as a reference to every table.
- **Fix:** The listing of views omits those copies.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_promoted_views.py::test_promotion_ends_beside_unrelated_inserts`
