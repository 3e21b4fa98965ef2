# A local database accepts a materialized view on a followed table, which gets no rows of that table's writer

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A local database accepts a materialized view on a followed table, which then gets no rows.
- **Cause:** Its `CREATE` makes no call to the mount.
- **Fix:** [Every definition passes through the mount](../local-databases.md), which refuses such a view. The agent's
  detachment of these views, and its guards, are deleted.
- **Cost:** A database with `disk = 'default'` or `ENGINE = Memory` is refused. In an existing one, and in
  `information_schema`, such a view is only reported.
- **Test:** `tests/system/test_clickhouse_local_databases.py::test_view_on_a_followed_table_is_refused_without_effect`,
  `tests/system/test_clickhouse_local_databases.py::test_databases_of_the_previous_release_open_and_are_upgraded`
