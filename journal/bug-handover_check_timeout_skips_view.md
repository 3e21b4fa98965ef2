# While DDL waits for the store, a promotion can move a table without its new or local materialized view, which inserts then skip

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of ClickHouse's promotions.
- **Symptom:** The store throttles the commit of `CREATE MATERIALIZED VIEW` for 6 s, and `promote --table SOURCE` runs
  meanwhile. Both succeed, but the view stays with the old writer, which reports `clickhouse_view_skipped`. The new writer
  acknowledges inserts that the view's target never gets. With 3 s, the promotion is refused. A pending `CREATE TABLE` of
  an unrelated table likewise lets a promotion of all tables move the source of a local database's view.
- **Cause:** `WriterChecks::check_handover()` treats a failed query of `system.tables` as an empty result, so that a writer
  whose ClickHouse is down can be replaced. Presumably that query waits for the database's lock, which the DDL holds during
  its commit, and exceeds `kQueryRunnerTimeout` (2 s) in both checks.
- **Fix:** Not attempted. Promoting a pooled view connects it again, without the skipped rows.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_view_creation_during_promotion.py::test_insert_reaches_a_view_whose_commit_overlaps_the_promotion`
