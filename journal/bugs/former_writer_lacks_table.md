# A former writer with a pending definition commit lacks its table for a moment

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** Queries failed with `UNKNOWN_TABLE` while the member resumed its mount.
- **Cause:** The single listing of inherited demotions lacks that table, so its replica uses DETACH and ATTACH.
- **Fix:** A replica that finds a writable table waits until the mount has applied the handover, and passes the table to
  the demoter.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_demoted_tables.py::test_former_writer_keeps_table_with_pending_definition`
