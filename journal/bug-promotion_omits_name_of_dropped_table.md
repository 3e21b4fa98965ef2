# A promotion does not cover a later table whose name was used and dropped before

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** The spare creates and drops a table, is promoted, and creates it again. The old writer and its readers list it as empty, and the old writer accepts inserts into it.
- **Cause:** `plan_pattern` (src/replication/handover/handover_plan.cc) excludes every table with a version vector of another writer. Vectors outlive their tables, and the exclusion is permanent. Also suspected from the code: a name that any followed third writer has dropped; `make_creation_grant`.
- **Fix:** One attempt was undone. The handover covered the new writer's empty tables, so members that had kept
  replicas of them after `follow remove` replayed the drops, and lost parts. A name can be covered only if no follower
  of the old writer has such a replica.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_promotion_scope.py::test_promotion_covers_the_name_of_a_dropped_table`
