# A stopped reader never gets the writes of a promoted member that is dropped

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** While a reader of the old writer is stopped, the spare is promoted, writes, and is removed with `member drop`. The restarted reader lists the old parts without an error, and no member has a ref to the new ones.
- **Cause:** `make_retired_filter` (src/replication/follow/source_selection.cc) and `MemberHead::is_behind` (src/gc/round/head_set.h) take a member for a follower only if its head has a cursor for the source. A rule that predates the drop, but reaches the source through a handover made while the member was stopped, has none. Also suspected from the code: the old writer itself, which is usually down during a failover; a member pattern whose match joins while the follower is stopped.
- **Fix:** Before `member drop` retires a head, every member whose stored rules and handovers select it gets a cursor
  for it (`record_pending_followers`). That includes the old writer and member patterns.
- **Cost:** `member drop` reads the summary of each member without such a cursor, and waits for a running follower to
  record it. A stopped follower retains the dropped member's parts until it has caught up or is dropped too. A member
  whose head is damaged is still dropped without this step.
- **Since then:** [`member drop`](../member-drop.md) refuses to create this state, and the fix above is deleted.
- **Test:** `tests/system/regressions/replication/test_promotion_scope.py::test_stopped_reader_of_the_old_writer_prevents_the_drop_of_the_new_one`
