# A conflicted part stays `EIO` on the mount after `member drop` has resolved the conflict

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** After one of two origins was dropped from the pool, the API returned the other's content, as
  docs/followers.md promises. The same member's mount kept failing with `EIO`, after later commits to the table too.
- **Cause:** `PartTracker` selects a name's visible ref only when a transaction changes that name or has a handover. A
  change of the registrations is no transaction.
- **Fix:** When a member leaves the pool, the tracker selects the visible ref of each conflicted name again.
- **Cost:** One scan of the loaded refs per dropped member.
- **Test:** `tests/system/regressions/filesystem/test_mount_resolved_conflict.py::test_mount_reads_part_after_member_drop_resolves_conflict`
