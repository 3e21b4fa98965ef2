# A reader passes `/readyz?read` although its own table hides the writer's table of that name

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run review of ClickHouse's use cases.
- **Symptom:** A migration reaches a reader, and is repeated on the writer. A load balancer then returns different rows for one query.
- **Cause:** Both servers could create the name, and the reader's agent took the conflicted definition for its own.
- **Fix:** The second `CREATE` [fails](../clickhouse-claims.md), and with `--read-only` the first does. A local table takes no ref of
  that name, so the agent sees the followed table, and reports that it is hidden.
- **Cost:** As [there](name_conflict_fails_every_reader.md).
- **Test:** `tests/system/test_clickhouse_catalog.py::test_migration_on_a_reader_cannot_hide_the_writers_table`,
  `tests/system/test_clickhouse_catalog.py::test_read_only_member_refuses_pooled_tables_and_databases`,
  `tests/system/test_clickhouse_catalog.py::test_server_whose_local_table_hides_a_followed_one_is_not_ready`
