# After the loss of ClickHouse's local disk, the parts of a local database stay in the pool

Severity: other. Status: open.

- **Found by:** the project's earlier tests; it was among [the recorded limits](../recorded-limits.md).
- **Symptom:** The database is empty, and its `DROP` leaves the parts in `.mount.MEMBER`. To recover or drop them,
  `ATTACH TABLE` with the table's definition, and the name of its directory in `.clickhouse/store` as its `UUID`.
- **Cause:** The table's definition was on the local disk, and its parts on the pool's. The mount never sees that
  definition, so it does not know the table's database.
- **Fix:** Not attempted. The mount cannot tell such a directory from that of a detached database, or of a local disk
  that is only unmounted, so removing it could lose rows.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_lost_local_databases.py::test_drop_of_the_database_removes_the_parts_of_its_lost_tables`
