# Right after a start, a table whose TTL, key or index reads a followed table loses the rows of a Buffer table or of a local table's view

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** On a writer that also follows a table, acknowledged INSERTs into a `Buffer` table, or into a `Null` table
  of a local database with a materialized view, never reach a masked target. The mask is the fix of
  [a start that always failed](bug-placeholder_prevents_start.md). At first it also covered tables that had started before.
- **Cause:** `Placeholders::mask_own_tables` masks the target and its views.
  A local source gets no mask, so it accepts rows without its view. `Buffer` discards a block that has no column in
  common with the mask.
- **Fix:** Partial. A table is masked only if its TTL, key or index has a lookup, and its definition
  names a table that has a placeholder, directly or through
  other definitions. Those still lose such rows until the agent has loaded them. Proposed: give a mask the columns of its
  table, and keep the views of local sources loaded, so that their inserts fail.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_masked_table_inserts.py::test_forwarded_rows_reach_a_table_with_a_lookup_after_a_restart`
