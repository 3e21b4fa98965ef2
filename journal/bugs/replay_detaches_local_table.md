# The replay of a statement in doubt detaches a local table

Severity: other. Status: fixed.

- **Found by:** generated SQL, in the CI script with the fault `throttle_store`. No release had it.
- **Symptom:** An outage interrupted the commit of a local table's `CREATE`, `RENAME` or `EXCHANGE`. Afterwards the table was unknown to ClickHouse.
- **Cause:** The agent detaches a table whose UUID differs from the one that the pool stores under its name. A local table's definition had just
  moved to the member's private table, so the pool stored none there.
- **Fix:** The replay omits the names of local tables, as it does those of a local database.
- **Cost:** None.
- **Test:** `tests/system/test_clickhouse_tables_in_doubt.py::test_local_table_stays_attached_after_the_replay_of_its_statement`
