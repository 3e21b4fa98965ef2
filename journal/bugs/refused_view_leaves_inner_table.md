# A refused `CREATE MATERIALIZED VIEW` leaves its inner table in the pool

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A materialized view on a followed table is refused, but an empty `.inner_id.*` table stays on that server
  and appears on its followers. Each attempt adds one.
- **Cause:** ClickHouse creates the inner table first, and the mount commits it. `WriterChecks::admit_definition` then
  refuses the view's definition, and nothing drops the inner table.
- **Fix:** After the refusal, the member drops the inner table in the background, if that is empty.
- **Cost:** The table exists for a moment. Without `--clickhouse-url`, or if that `DROP` fails, it stays.
- **Test:** `tests/system/regressions/clickhouse_agent/test_follower_refusals.py::test_refused_materialized_view_leaves_no_inner_table`
