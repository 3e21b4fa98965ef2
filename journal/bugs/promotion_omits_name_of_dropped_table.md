# A promotion does not cover a later table whose name a third writer has used and dropped

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** The spare creates and drops a table, is promoted, and creates it again. The old writer and its readers list it as empty, and the old writer accepts inserts into it.
- **Cause:** `plan_pattern` (src/replication/handover/handover_plan.cc) excludes every table with a version vector of another writer. Vectors outlive their tables, and the exclusion is permanent. Also suspected from the code: a name that any followed third writer has dropped; `make_creation_grant`.
- **Fix:** Partial. The handover covers the dropped tables that only the new writer has written, unless another member has
  retained replicas of them (`list_reusable_names`). A first attempt lacked that condition, [lost such
  parts](promotion_deletes_retained_table.md), and was undone.
- **Still open:** A name that a third writer has dropped, which an independent, model-run review reproduced. By the
  code, also a name of which replicas are retained, and any dropped name while a member's state is unreadable.
- **Failed attempt:** Covering also the empty tables of a third writer passed the test. But the pool cannot tell a dropped
  table from one that is empty for a moment, and the name stays the third writer's. Its next part then appeared on a
  reader that follows only the old writer, and the old writer could no longer create that name, even after a failback.
  The name would have to move with the new writer's first write of it, which needs a handover inside that commit.
- **Cost:** If the new writer has dropped a matching table, a promotion or a failover's plan loads every member's state,
  four at a time; not timed. A failback leaves such a name with the spare.
- **Test:** `tests/system/regressions/test_promotion_scope.py::test_promotion_covers_the_name_of_a_dropped_table`,
  `tests/system/regressions/test_promotion_scope.py::test_promotion_covers_a_name_that_a_third_writer_has_dropped`
