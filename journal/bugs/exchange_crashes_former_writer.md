# A former writer can crash after a promotion or failover that interrupts its `EXCHANGE TABLES`

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of the fixes of promotions.
- **Symptom:** The member is paused during the statement, and its tables move. Just after its remount it gets SIGSEGV, and its
  ClickHouse waits for the mount. That happened in 1 of 12 runs of the test. A planned promotion without any fault has caused a SIGSEGV too.
- **Cause:** `WriterChecks::admit_definition()` dereferences `file->ref` after it has awaited `get_table_access()`. In a core dump that ref was
  gone; the handover removes the file.
- **Fix:** It copies the table's name before the wait. `ClickHousePolicy::prepare_rename()` also checks that the file is
  still linked at its start, and after two more waits.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_agent/test_exchange_during_pause.py::test_former_writer_survives_failover_during_exchange`
