# A promotion moves the source of a local materialized view if ClickHouse is at its query limit, or cannot list its views for 60 s

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of [the fix of the handover's check](handover_check_timeout_skips_view.md).
- **Symptom:** The old writer's ClickHouse has a materialized view in a local database, and has reached
  `max_concurrent_queries_for_all_users`. `promote` succeeds instead of failing with `conflict`. The new writer acknowledges
  inserts that the view never gets. The same happens after 60 s in which only the listing of the views fails, as while
  8 clients create and drop tables, and each PUT takes 0.5 s.
- **Cause:** `WriterChecks::fetch_view_dependencies()` treats every failure of `SELECT 1` as a stopped ClickHouse, including
  the reply `TOO_MANY_SIMULTANEOUS_QUERIES`. It then returns no views, and logs nothing. After `kListingRetryTimeout`, it
  returns none deliberately, and logs `clickhouse_view_check_skipped`.
- **Fix:** [Every definition passes through the mount](../local-databases.md). The promotion's plan reads the local
  views from the pool, and the old writer checks its mount, so neither needs a listing from ClickHouse.
- **Cost:** The source of a local view also stays with a writer that is down. A running ClickHouse with a database that
  needs the upgrade refuses every handover.
- **Test:** `tests/system/test_clickhouse_local_databases.py::test_source_of_a_local_view_stays_with_its_writer`,
  `tests/system/test_clickhouse_local_databases.py::test_databases_of_the_previous_release_open_and_are_upgraded`
