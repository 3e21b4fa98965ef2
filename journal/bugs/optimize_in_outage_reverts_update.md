# A failed read during `OPTIMIZE` reverts a lightweight `UPDATE`

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A failed read during `OPTIMIZE` reverts a lightweight `UPDATE`.
- **Cause:** `system.merges` omits patch parts from the sources, so the merge was not barred.
- **Fix:** A failed read of a patch part bars every running merge of its table.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_interrupted_reads.py::test_interrupted_merge_keeps_a_lightweight_update`
