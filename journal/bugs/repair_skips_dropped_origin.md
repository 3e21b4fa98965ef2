# The repair of a stopped follower's head can lose the parts of a dropped source that has had replicas, or whose name is reused

Severity: lost data. Status: fixed.

- **Found by:** the fix of [a related bug](damaged_follower_releases_dropped_source.md). An independent, model-run test reproduced it.
- **Symptom:** A writer is dropped while its follower is stopped and behind, and the follower's head is then damaged. After `repair` the
  follower's table is empty, although the writer's log and blobs are intact. The repair reports only the loss of the follower's transactions.
  If the writer is only stopped, the follower regains every part. Release 91f9ec8 has the bug too.
- **Cause:** The rebuilt head has no cursor, and a follow rule imports
  nothing from a dropped source.
- **Fix:** [`member drop`](../member-drop.md) is refused while a follower is behind or damaged, and the tables have a new writer, from which a repaired follower
  regains them. `cursor_recovery.cc` is deleted.
- **Failed attempt:** A cursor for every dropped member. An independent, model-run test showed that a writer then applied a former spare's drop of its
  replica, which deleted the part on every member. It did so again with a cursor from the recovered log, which outlives its rule.
- **Test:**
  `tests/system/regressions/maintenance/test_member_drop.py::test_follower_that_needs_the_log_prevents_the_drop`,
  `tests/system/regressions/maintenance/test_member_drop.py::test_repaired_follower_regains_the_parts_of_a_dropped_source`,
  `tests/system/regressions/upgrade/test_upgraded_dropped_members.py::test_lagging_follower_has_the_end_of_the_retired_log`
