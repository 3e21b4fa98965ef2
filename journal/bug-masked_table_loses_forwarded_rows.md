# Right after a start, a table whose expressions read another table loses the rows of a Buffer table or of a local table's view

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** On a writer that also follows a table, acknowledged INSERTs into a `Buffer` table, or into a `Null` table
  of a local database with a materialized view, never reach a target that has `DEFAULT joinGet(...)`. The previous
  release stores them all.
- **Cause:** `Placeholders::mask_own_tables` masks the target and its views, even if the lookup reads only own tables.
  A local source gets no mask, so it accepts rows without its view. `Buffer` discards a block that has no column in
  common with the mask.
- **Fix:** Proposed: mask a table only if its load needs an object that has a placeholder.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_masked_table_inserts.py::test_forwarded_rows_reach_a_table_with_a_lookup_after_a_restart`
