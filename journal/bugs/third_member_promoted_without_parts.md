# After an interrupted promotion, a third member becomes the writer without any part

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** `db1` commits a handover to `db2`, which is killed before it records it. Promotions of `db3` from `db2` and from `db1` succeed, and `db3` has an empty, writable table. If `db2` followed `db1`, both get 409, and the table has no writer.
- **Cause:** the first handover is only in `db1`'s log: `publish_handovers` runs only at acceptance (src/replication/handover/promoter.cc). `plan_handover` (handover_plan.cc) for `db2 -> db3` does not know it and assigns the same term, and `db3` accepts without a prerequisite. `find_successor` (src/refs/state/handover_set.cc) later chains both, although `db3` never copied the state. The second promotion counts as a repetition. Also suspected from the code: concurrent promotions A -> B and B -> C; a promotion onto a re-created member to which the tables were handed earlier.
- **Fix:** Before a handover commits, the old writer's registration in `pool/state` names its recipient. A promotion
  reads the logs that may have a handover to its old writer, before it plans and again before it accepts, so that
  handover becomes a prerequisite. An old writer refuses a request that is older than a published handover of the
  requester.
- **Cost:** The first handover between two members needs a write of `pool/state` before it commits, so it now waits
  while that object is unwritable; before, only its acceptance did. Each promotion needs a read of each earlier old
  writer's summary; not timed. An unreachable log of such a member delays the promotion. Not covered: a promotion that
  an earlier release left interrupted.
- **Test:** `tests/system/regressions/replication/test_promotion_scope.py::test_third_member_gets_the_parts_after_an_interrupted_promotion`
