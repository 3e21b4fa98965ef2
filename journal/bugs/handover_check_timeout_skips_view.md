# While DDL waits for the store, a promotion can move a table without its new or local materialized view, which inserts then skip

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's promotions.
- **Symptom:** The store throttles the commit of `CREATE MATERIALIZED VIEW` for 6 s, and `promote --table SOURCE` runs
  meanwhile. Both succeed, but the view stays with the old writer, which reports `clickhouse_view_skipped`. The new writer
  acknowledges inserts that the view's target never gets. With 3 s, the promotion is refused. A pending `CREATE TABLE` of
  an unrelated table likewise lets a promotion of all tables move the source of a local database's view.
- **Cause:** `WriterChecks::check_handover()` treated a failed query of `system.tables` as an empty result, so that a writer
  whose ClickHouse is down can be replaced. Presumably that query waits for the database's lock, which the DDL holds during
  its commit, and exceeds `kQueryRunnerTimeout` (2 s) in both checks.
- **Fix:** The check also sends `SELECT 1`. If only the listing fails, the error is transient, and the promotion is repeated.
  After 60 s of failures at most 30 s apart, the check is skipped as before, and logs `clickhouse_view_check_skipped`.
- **Replaced by:** [a check of the mount's definitions](../local-databases.md), which needs no listing.
- **Rejected without a trial:** A probe after the listing would double the delay by a paused ClickHouse, to 8 s of the
  handover's 10 s. If a success reset the 60 s, a failure of every second check would block promotions forever.
- **Cost:** One more query per check. Pending DDL or a failing listing delays a promotion by up to 60 s. A view can still be
  left behind after that time, or if ClickHouse fails `SELECT 1` too. Beside 8 loops of DDL, `promote` took 29 to 37 s instead of 9 to
  10 s at 0.1 s per PUT, with 22 to 27 failed inserts instead of 6 to 9, and 90 s instead of 26 s at 0.5 s per PUT.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_view_creation_during_promotion.py::test_insert_reaches_a_view_whose_commit_overlaps_the_promotion`
