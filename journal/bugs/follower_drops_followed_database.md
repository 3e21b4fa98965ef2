# `DROP DATABASE` of a database with own and followed tables also hides the followed ones for seconds

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** The statement succeeds. If the database is then created again, a `Merge` table lacks the followed rows
  until the agent's next audit.
- **Cause:** ClickHouse drops every table of the database.
- **Fix:** `DROP DATABASE` is refused if the database has only followed tables, and `TRUNCATE DATABASE` if it has any,
  and [no local table](truncate_with_local_table_hides_followed_ones.md); the agent reloads the pooled tables that
  ClickHouse has shut down. With an own table, `DROP DATABASE` succeeds, or neither of two writers that share a database
  could drop it. Queries then fail, because the database is absent, and the next `CREATE DATABASE` loads a placeholder
  for each followed table. The placeholders of a start failed that statement: it loads only UUIDs that ClickHouse knows,
  so the mount reserves them first, and it refuses a subquery in a column. A query that overlaps either statement still
  sees only the tables that exist at that moment, as on any ClickHouse.
- **Cost:** A refusal reloads the database's tables. That `CREATE DATABASE` takes three more statements per followed
  table.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_databases.py::test_drop_of_a_shared_database_hides_no_followed_row`,
  `tests/system/regressions/clickhouse_agent/test_followed_databases.py::test_follower_refuses_to_truncate_a_shared_database`,
  `tests/system/regressions/clickhouse_agent/test_followed_databases.py::test_follower_refuses_to_drop_a_followed_database`
