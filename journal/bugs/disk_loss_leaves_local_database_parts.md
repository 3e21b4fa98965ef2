# After the loss of ClickHouse's local disk, the parts of a local database stay in the pool

Severity: other. Status: fixed.

- **Found by:** the project's earlier tests; it was among [the recorded limits](../recorded-limits.md).
- **Symptom:** The database is empty, and its `DROP` leaves the parts in `.mount.MEMBER`. To recover or drop them,
  `ATTACH TABLE` with the table's definition, and the name of its directory in `.clickhouse/store` as its `UUID`.
- **Cause:** The table's definition was on the local disk, and its parts on the pool's. The mount never sees that
  definition, so it does not know the table's database.
- **Fix:** [Every definition passes through the mount](../local-databases.md), so it survives with its parts.
- **Cost:** Local DDL needs the store.
- **Test:** `tests/system/test_clickhouse_local_databases.py::test_drop_of_the_database_removes_its_parts_after_the_loss_of_the_local_disk`,
  `tests/system/test_clickhouse_local_databases.py::test_definitions_survive_the_loss_of_the_local_disk`
