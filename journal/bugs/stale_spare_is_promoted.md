# `promote` accepts a spare whose ClickHouse has the followed tables of an earlier mount, and then reports ready with wrong rows

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the upgrade from 91f9ec8.
- **Symptom:** The upgrade ended the mount, and ClickHouse was not restarted yet. `promote` demoted the writer, and did
  not return. `/readyz?read` became 200, while a Log table had no rows and a `Join` table was stale.
- **Cause:** The agent connected to that ClickHouse, and only a failover checked its state.
- **Fix:** If ClickHouse has followed tables, although no server has started on this mount and it has none of their
  definitions, the agent does not connect. Readiness then stays 503, and `promote` fails with `conflict` and no effect.
- **Cost:** One more statement in a connection attempt before ClickHouse's first start. A client that ignores readiness
  still gets stale rows from that ClickHouse, and one without followed tables is not detected. Neither is one
  [whose new mount another program has listed](listing_hides_stale_server.md).
- **Test:** `tests/system/regressions/test_promotion_with_stale_server.py::test_promotion_is_refused_if_clickhouse_has_tables_of_another_mount`
