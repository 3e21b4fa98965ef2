# A `Buffer` table acknowledges rows after the `DROP` of its destination, if its guard cannot be attached

Severity: lost data. Status: fixed.

- **Found by:** a model-run review of [the guards](buffer_table_precedes_its_guard.md).
- **Symptom:** Until the periodic update succeeded, the `Buffer` table accepted rows that no flush could write.
- **Cause:** The `DROP` proceeded after the error, because ClickHouse had already shut its table down.
- **Fix:** It fails with `EAGAIN`, and the agent reloads that table, or all tables of the database unless the statement is a `DROP TABLE`.
- **Cost:** That reload.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_buffer_table_handovers.py::test_drop_of_the_destination_is_refused_until_the_guard_is_attached`
