# A promotion does not cover a later table whose name a third writer has used and dropped

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** The spare creates and drops a table, is promoted, and creates it again. The old writer and its readers list it as empty, and the old writer accepts inserts into it.
- **Cause:** `plan_pattern` (src/replication/handover/handover_plan.cc) excludes every table with a version vector of another writer. Vectors outlive their tables, and the exclusion is permanent. Also suspected from the code: a name that any followed third writer has dropped; `make_creation_grant`.
- **Fix:** A promotion excludes no name. The new writer's first write claims the name in the catalog, which links the old writer's followers to it.
- **Failed attempt:** Covering also the empty tables of a third writer passed the test. But the pool cannot tell a dropped
  table from one that is empty for a moment, and the name stays the third writer's. Its next part then appeared on a
  reader that follows only the old writer, and the old writer could no longer create that name, even after a failback.
  The name would have to move with the new writer's first write of it, which needs a handover inside that commit.
- **Test:**
  `tests/system/regressions/replication/test_promotion_scope.py::test_promotion_covers_the_name_of_a_dropped_table`,
  `tests/system/regressions/replication/test_promotion_scope.py::test_promotion_covers_a_name_that_a_third_writer_has_dropped`
