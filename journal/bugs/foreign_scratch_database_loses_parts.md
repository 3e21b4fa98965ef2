# A promotion or reload empties a table if the database `.blobpool` has another UUID than the agent's

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse upgrades and backups.
- **Symptom:** After `RESTORE ALL`, or an upgrade under a running ClickHouse, followed tables failed with "not loaded
  yet". A promotion succeeded, and moved each table's parts to the pool table `%2Eblobpool.uuid_reservation_UUID`.
- **Cause:** `RESTORE` creates that database with a random UUID, and so does a start that finds its symlink without its
  `.sql` file. The mount recognized it only by the agent's UUID, and so took the reservation of a table's UUID for a rename.
- **Fix:** The mount recognizes the database by its name too. Refusing its creation would fail such a start, and would
  not cover a stored one.
- **Cost:** A path lookup in each rename. Not measured. Parts that were already moved stay in that pool table.
- **Test:** `tests/system/regressions/clickhouse_agent/test_scratch_database.py::test_promotion_keeps_rows_if_the_scratch_database_has_another_uuid`
