# The repair of a stopped follower's head loses the parts of its dropped source

Severity: lost data. Status: open.

- **Found by:** the fix of [a related bug](bug-damaged_follower_releases_dropped_source.md). An independent, model-run test reproduced it.
- **Symptom:** A writer is dropped while its follower is stopped and behind, and the follower's head is then damaged. After `repair` the
  follower's table is empty, although the writer's log and blobs are intact. The repair reports only the loss of the follower's transactions.
  If the writer is only stopped, the follower regains every part. Release 91f9ec8 has the bug too.
- **Cause:** `read_replicas` in `replica_promotion.cc` skips a retired member. The rebuilt head has no cursor, and a follow rule imports
  nothing from a dropped source.
- **Fix:** Not attempted.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_repair_with_dropped_source.py::test_repaired_follower_regains_the_parts_of_its_source`
