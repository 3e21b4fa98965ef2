# Restoring a just-dropped materialized view while ClickHouse is stopped makes its source refuse INSERTs

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** They failed with UNKNOWN_TABLE for the inner table, also after restarts.
- **Cause:** `check_dropped_views` needs a connection. The pending drop occupies both UUIDs, so the mount
  replaces them.
- **Fix:** not attempted. Ask the mount for the occupied UUIDs, and refuse the restore.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_restore_planning.py::test_restore_of_a_dropped_view_without_clickhouse_keeps_its_source_writable`
