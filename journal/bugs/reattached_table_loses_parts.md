# A detached table loses its parts to another name that is attached with its UUID

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** After `DETACH TABLE t`, `ATTACH TABLE a UUID ...`, `DETACH TABLE a` and `ATTACH TABLE t`, the writer
  showed the rows of `t`, but followers and its next mount had none.
- **Cause:** The new definition moved the parts to its name, and `ATTACH TABLE t` renames no file that would move them back.
- **Fix:** The mount refuses a new definition whose UUID another own definition has.
- **Cost:** A detached table cannot be read through a second definition in a pooled database. ClickHouse forgets the
  UUID of the refused statement, so `ATTACH TABLE t` fails with "Cannot find UUID mapping" until it restarts.
- **Test:** `tests/system/regressions/clickhouse_disk/test_duplicate_table_uuids.py::test_detached_table_keeps_its_parts_after_an_attach_with_its_uuid`
