# A view's source stayed read-only after a promotion if ClickHouse refused every ALTER of it

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** With a TTL that needs `allow_suspicious_ttl_expressions`, every INSERT violated
  `table_is_being_promoted`.
- **Cause:** The ALTER that drops the constraint validates the whole definition, and is retried forever.
- **Fix:** The ALTER is repeated with `allow_suspicious_*` settings. After eight failures, the agent detaches the table
  and attaches its stored definition. A table with `table_readonly` gets no constraint.
- **Cost:** After those failures the table is absent until its running queries have ended, so a `Merge` table omits it
  meanwhile. Not measured.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_promoted_views.py::test_promotion_ends_if_alter_refuses_the_definition`
