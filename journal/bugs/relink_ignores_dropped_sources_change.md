# A relink from a follower that does not answer ignores its last changes from a dropped source

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the fixes of promotions and relinks.
- **Symptom:** A follower shows a merge without committing it, and its source is dropped. A relink from the follower
  gets 404 for the merge's output, and 200 for its input. Release 91f9ec8 does the same.
- **Cause:** `RelinkProver` takes a followed member's `not_found` to mean that no change is pending.
- **Fix:** [`member drop`](../member-drop.md) succeeds only once every follower has committed the end of the source's log, so no change from a dropped source is pending.
- **Test:**
  `tests/system/regressions/maintenance/test_member_drop.py::test_relink_from_a_killed_follower_reflects_its_dropped_source`,
  `tests/system/regressions/maintenance/test_member_drop.py::test_follower_that_needs_the_log_prevents_the_drop`,
  `tests/system/regressions/upgrade/test_upgraded_dropped_members.py::test_lagging_follower_has_the_end_of_the_retired_log`
