# A relink from a follower ignores a second content that the follower has just shown

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** Within 1.5 s of an insert, a first relink gets a dropped writer's content although the follower shows its
  successor's, or succeeds although the follower shows a conflict.
- **Cause:** The [check of a proof from the bucket](relink_from_follower_is_stale.md) looked only for pending drops.
- **Fix:** Unseen content in a followed member also needs the source's holder. Otherwise the holder is preferred if it answers.
- **Cost:** Such a committed name stays `unproven` while the source is down after a crash. Not measured.
- **Test:**
  `tests/system/regressions/replication/test_relink_from_follower.py::test_relink_gets_the_pending_content_of_a_recreated_writer`,
  `tests/system/regressions/replication/test_relink_from_follower.py::test_relink_fails_for_a_pending_name_conflict`
