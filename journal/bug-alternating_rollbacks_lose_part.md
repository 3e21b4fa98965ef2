# After rollbacks between a dropped writer's ClickHouse table and its successor, the writer lacks a restored part, which its next `INSERT` overwrites

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of the operator's tools. The reproduction showed the overwrite.
- **Symptom:** A re-created writer creates a table again, with fewer parts, and its spare is promoted. The spare has a
  snapshot of each table. It inserts a row, restores the former table and then the successor, inserts again, and restores
  the former table. That restore succeeds, and the pool and the followers have `all_2_2_0`, but the writer lacks it until
  a new mount. Before that, its next `INSERT` takes the name, which removes the restored rows on every member. Only the
  snapshot keeps them. The part is present if either of the first two inserts is left out.
- **Cause:** The successor's snapshot [has the former table's superseded `all_2_2_0`](bug-restored_copy_is_absent_on_followers.md),
  so its restore keeps that ref, and the second `INSERT` reuses the ref's name in another table directory. Why the mount
  then omits the restored ref is not isolated. Pauses of 2 s between the steps change nothing.
- **Fix:** Not attempted.
- **Cost:** None yet.
- **Test:**
  `tests/system/regressions/test_alternating_rollbacks.py::test_insert_after_alternating_rollbacks_keeps_every_restored_row`
