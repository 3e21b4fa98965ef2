# After rollbacks between a dropped writer's ClickHouse table and its successor, the writer lacks a restored part, which its next `INSERT` overwrites

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools. The reproduction showed the overwrite.
- **Symptom:** A re-created writer creates a table again, with fewer parts, and its spare is promoted. The spare has a
  snapshot of each table. It inserts a row, restores the former table and then the successor, inserts again, and restores
  the former table. That restore succeeds, and the pool and the followers have `all_2_2_0`, but the writer lacks it until
  a new mount. Before that, its next `INSERT` takes the name, which removes the restored rows on every member. Only the
  snapshot keeps them. The part is present if either of the first two inserts is left out.
- **Cause:** The successor's snapshot [has the former table's superseded `all_2_2_0`](restored_copy_is_absent_on_followers.md),
  so its restore keeps that ref, and the second `INSERT` reuses the ref's name in another table directory. The node of the
  former part stays in its directory, without a ref. When a restore returns the ref, `FeedApplier::add_node()` hides it,
  because a directory with entries has its path; `blobpool_mount_hidden_refs` is then 1. The recovery of the definition
  removes that node, but only afterwards. A part has entries only while it is loaded, so the test now reads it first.
- **Fix:** A ref replaces an engine's stored part that has no ref, no uncommitted change and no commit group, as it already
  did if that part was not loaded. No attempt failed. A retry of hidden refs after the recovery was rejected without a trial,
  because the recovery would number staged inserts without the hidden part. The snapshot still has the superseded part.
- **Cost:** A few comparisons for a ref whose path is occupied. Not measured.
- **Test:**
  `tests/system/regressions/clickhouse_restore/test_alternating_rollbacks.py::test_insert_after_alternating_rollbacks_keeps_every_restored_row`
