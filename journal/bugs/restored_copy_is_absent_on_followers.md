# After a restore of a ClickHouse table that has parts of a dropped member's table, followers can lack the table

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A re-created writer creates a table again, with fewer parts. After a restore of it with `--to-table`, followers report that
  several writers have the copy, and answer `UNKNOWN_TABLE`. Release 91f9ec8 refuses the manual snapshot instead.
  After alternating rollbacks to both tables, with inserts between them, [the writer lacked a restored part](alternating_rollbacks_lose_part.md).
  A plain rollback to such a snapshot has the same effect on followers.
- **Cause:** The snapshot has the former table's superseded parts, and the restore gives them the definition's origin.
  `CurrentDefinitions::is_superseded` exempts that origin, so followers count two UUIDs.
- **Fix:** Not attempted in code. A small snapshot does not keep its refs' origins, so a restore could select only by UUID. Leaving those parts
  out of the snapshot would make a rollback drop them from the pool.
- **Cost:** None yet.
- **Test:** `tests/system/regressions/test_restore_after_member_drop.py::test_follower_loads_a_copy_of_a_table_with_superseded_parts`
