# A paused or disconnected reader never gets the writes of a new source that is dropped meanwhile

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of promotion and replication.
- **Symptom:** A reader's lease lapses in a pause or a store outage. A promotion or a member pattern gives it a new
  source, which inserts and is dropped. The reader remounts without those parts. A reader that restarts instead gets
  them.
- **Cause:** By reading: `member drop` [adds a cursor](member_drop_ignores_derived_follower.md) to the reader's
  head, but `FollowCursors` still has the sources of the previous epoch, so `update_head()` removes that cursor before
  `Follower::update_sources()` reads it.
- **Fix:** Each mount resets `followed_sources_`.
- **Cost:** Not measured.
- **Since then:** [`member drop`](../member-drop.md) refuses to create this state, and the fix above is deleted.
- **Test:** `tests/system/regressions/maintenance/test_member_drop.py::test_follower_that_needs_the_log_prevents_the_drop`
