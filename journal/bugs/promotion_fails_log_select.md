# A promotion during a long INSERT fails SELECTs of a TinyLog table on the old writer

Severity: other. Status: open.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** The SELECT got `EAGAIN`.
- **Cause:** The INSERT outlasts the handover's 2 s, and fails without a rollback. The mount then refuses every open
  until the demotion.
- **Fix:** Not attempted. The refusal prevents a wrong answer, because ClickHouse keeps the sizes of the refused append. A
  planned handover could fail transiently while such an append runs. But each of its attempts refuses the writes of all
  its tables for 2 s, and consecutive long inserts would prevent it.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_demoted_tables.py::test_log_select_continues_during_promotion`
