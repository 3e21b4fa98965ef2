# After restores between promotions, a table's writer refuses every `ALTER`

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the operator's commands.
- **Symptom:** `ALTER` failed with `EROFS`, and `RENAME DATABASE` with `EAGAIN`.
- **Cause:** The mount recorded an unloaded UUID only after a handover, not after a restore. When another writer gave
  the table that UUID again, `PendingHandovers` began a demotion of a table that ClickHouse lacked, and nothing ended it.
- **Fix:** Every unload records the UUID, and every load removes it.
- **Cost:** One journal entry for each UUID that a restore replaces.
- **Test:** `tests/system/regressions/clickhouse_restore/test_restores_between_promotions.py::test_table_accepts_ddl_after_its_earlier_uuid_returns`
