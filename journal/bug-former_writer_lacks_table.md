# A former writer with a pending definition commit lacks its table for a moment

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** Queries failed with `UNKNOWN_TABLE` while the member resumed its mount.
- **Cause:** The single listing of inherited demotions lacks that table, so its replica uses DETACH and ATTACH.
- **Fix:** Not attempted. The replica should pass an unexpected writable table to the demoter.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_demoted_tables.py::test_former_writer_keeps_table_with_pending_definition`
