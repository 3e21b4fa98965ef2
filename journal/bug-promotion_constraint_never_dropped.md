# A view's source stays read-only after a promotion if ClickHouse refuses every ALTER of it

Severity: hang. Status: open.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** With a TTL that needs `allow_suspicious_ttl_expressions`, every INSERT violated
  `table_is_being_promoted`.
- **Cause:** The ALTER that drops the constraint validates the whole definition, and is retried forever.
- **Fix:** Not attempted. After a permanent error, the agent should detach the table, and attach its stored definition.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_promoted_views.py::test_promotion_ends_if_alter_refuses_the_definition`
