# The repair of a stopped follower's head can lose the parts of a dropped source that has had replicas, or whose name is reused

Severity: lost data. Status: open.

- **Found by:** the fix of [a related bug](damaged_follower_releases_dropped_source.md). An independent, model-run test reproduced it.
- **Symptom:** A writer is dropped while its follower is stopped and behind, and the follower's head is then damaged. After `repair` the
  follower's table is empty, although the writer's log and blobs are intact. The repair reports only the loss of the follower's transactions.
  If the writer is only stopped, the follower regains every part. Release 91f9ec8 has the bug too.
- **Cause:** The rebuilt head has no cursor, and a follow rule imports
  nothing from a dropped source.
- **Fix:** Partial. The rebuilt head gets a cursor for a dropped member that the collector still retains (`cursor_recovery.cc`), and the follow
  rules of the next start apply to it. That needs a source that has never had a replica, and a cursor in the recovered log if its name is reused.
  Any other source keeps only the cursor and the rules that the head's last version had, if that is readable. `member drop` adds a cursor for such a source to a rebuilt head that nobody has mounted.
  The cursor has the newest known version of the source, so a diverged source removes no replica, and one that is marked as diverged gets none.
- **Failed attempt:** A cursor for every dropped member. An independent, model-run test showed that a writer then applied a former spare's drop of its
  replica, which deleted the part on every member. It did so again with a cursor from the recovered log, which outlives its rule.
- **Still open:** Without that evidence, the repair only reports the dropped member among its losses. A lost rule of `follow add` must be given as
  `--follow` at the next start. A `member drop` between the repair's last read of the heads and its write gives no cursor.
- **Cost:** Until that start, the collector retains those dropped members, followed or not. A rule that is newer than the drop then imports their parts too.
  A part whose drop the repair has lost [returns from that source](repaired_member_imports_dropped_part.md), while the repaired member's followers keep the drop.
- **Test:** `tests/system/regressions/test_repair_with_dropped_source.py::test_repaired_follower_regains_the_parts_of_a_source_with_replicas`
