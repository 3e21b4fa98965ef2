# A promotion just after the new writer's `DROP DATABASE` of a shared database does not complete

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** The tables are handed over, and each `ATTACH` on the new writer fails with `UNKNOWN_DATABASE`, so no
  server writes them.
- **Cause:** `Catalog::create_database()` does nothing for a name in `existing_databases_`, which still has the dropped
  database.
- **Fix:** A step that fails with `UNKNOWN_DATABASE` removes that name, so its next attempt creates the database.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_promotion_after_database_drop.py::test_promotion_succeeds_after_the_drop_of_a_shared_database`
