# After a refused `ATTACH TABLE` with a detached table's UUID, that table cannot be attached until ClickHouse restarts

Severity: other. Status: fixed.

- **Found by:** a model-run review of [that refusal](reattached_table_loses_parts.md), which caused it.
- **Symptom:** `ATTACH TABLE t` fails with "Cannot find UUID mapping". The table keeps its rows.
- **Cause:** ClickHouse removes the UUID's mapping when the mount refuses the second definition.
- **Fix:** The mount records the UUID. When ClickHouse next opens that table's definition, the member first registers
  the UUID again, as it does for a restored table.
- **Cost:** Three statements at that open.
- **Test:** `tests/system/regressions/clickhouse_disk/test_duplicate_table_uuids.py::test_detached_table_is_attached_after_a_refused_attach_with_its_uuid`
