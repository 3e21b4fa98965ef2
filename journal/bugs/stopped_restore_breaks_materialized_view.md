# Restoring a just-dropped materialized view while ClickHouse is stopped makes its source refuse INSERTs

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** They failed with UNKNOWN_TABLE for the inner table, also after restarts.
- **Cause:** `check_dropped_views` needs a connection. The pending drop occupies both UUIDs, so the mount
  replaces them.
- **Fix:** The check asks the mount for the two UUIDs instead of ClickHouse, on every path and in a dry run.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/clickhouse_restore/test_restore_planning.py::test_restore_of_a_dropped_view_without_clickhouse_keeps_its_source_writable`
