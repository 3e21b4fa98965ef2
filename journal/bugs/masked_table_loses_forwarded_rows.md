# Right after a start, a table whose TTL, key or index reads a followed table loses the rows of a Buffer table or of a local table's view

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** On a writer that also follows a table, acknowledged INSERTs into a `Buffer` table, or into a `Null` table
  of a local database with a materialized view, never reach a masked target. The mask is the fix of
  [a start that always failed](placeholder_prevents_start.md). At first it also covered tables that had started before.
- **Cause:** `Placeholders::mask_own_tables` masks the target and its views.
  A local source gets no mask, so it accepts rows without its view. `Buffer` discards a block that has no column in
  common with the mask.
- **Fix:** A mask has its table's columns, and an `INSERT` into it fails with "not loaded yet; retry", so `Buffer` keeps its
  rows. A view whose source is not an own pooled table gets no mask, so the inserts into that source fail. The masks of
  damaged tables are the same.
- **Cost:** Those inserts fail with `NOT_IMPLEMENTED`, because ClickHouse builds a view's sink before it evaluates any
  expression of the target. A constraint on the mask would precede that, but ClickHouse evaluates it at the load, which
  failed the start. Time was not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_masked_table_inserts.py::test_forwarded_rows_reach_a_table_with_a_lookup_after_a_restart`, and the other tests of that file
