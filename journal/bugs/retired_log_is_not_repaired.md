# `repair` can refuse a dropped member's damaged log, which blocks `backup`, `gc` and `promote` while a follower is behind it

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the fixes of backups and repairs.
- **Symptom:** A writer loses log objects that a follower has yet to apply, and is dropped. Although the follower runs, `backup` and `gc`
  keep failing with `corrupt` and ask for a repair, and `promote` on the follower exits with 75. `repair` and `fsck` succeed without effect.
  The follower answers 503 for the table. If the writer is only stopped, a backup succeeds after the repair. Release 91f9ec8 has the bug too.
- **Cause:** `is_retained_source` keeps the log while a follower's cursor is behind it, and the damage prevents that cursor from advancing.
  `namespace_repair.cc` did not repair a retired namespace, and `reachability.cc` ignored running followers.
- **Fix:** Partial. `fsck` and `repair` read the log objects of a dropped member while any follower is behind it. The repair rebuilds them as for a
  stopped member, and the head stays retired.
- **Failed attempt:** Rebuilding it also if that needs a void snapshot. The snapshot is collected with the member, so a lagging follower lost a part's last ref.
- **Still open:** In that case `repair` fails with `conflict` after its other work. Removing the lagging members' follow rule ends the errors.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_repair_with_dropped_source.py::test_repair_keeps_a_lagging_followers_part_that_another_follower_has_dropped`
