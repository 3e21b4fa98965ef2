# `repair` can refuse a dropped member's damaged log, which blocks `backup`, `gc` and `promote` while a follower is behind it

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the fixes of backups and repairs.
- **Symptom:** A writer loses log objects that a follower has yet to apply, and is dropped. Although the follower runs, `backup` and `gc`
  keep failing with `corrupt` and ask for a repair, and `promote` on the follower exits with 75. `repair` and `fsck` succeed without effect.
  The follower answers 503 for the table. If the writer is only stopped, a backup succeeds after the repair. Release 91f9ec8 has the bug too.
- **Cause:** `is_retained_source` keeps the log while a follower's cursor is behind it, and the damage prevents that cursor from advancing.
  `namespace_repair.cc` did not repair a retired namespace, and `reachability.cc` ignored running followers.
- **Fix:** [`member drop`](../member-drop.md) is refused while a follower is behind a readable log, and nobody reads a retired one. The upgrade applies the end of each retired log.
- **Failed attempt:** Rebuilding it also if that needs a void snapshot. The snapshot is collected with the member, so a lagging follower lost a part's last ref.
- **Test:**
  `tests/system/regressions/maintenance/test_member_drop.py::test_follower_that_needs_the_log_prevents_the_drop`,
  `tests/system/regressions/maintenance/test_repair_with_dropped_source.py::test_backup_succeeds_after_the_repair_of_a_sources_log`,
  `tests/system/regressions/upgrade/test_upgraded_dropped_members.py::test_lagging_follower_has_the_end_of_the_retired_log`
