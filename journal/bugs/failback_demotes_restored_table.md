# After a failback, a table that the other member has restored refuses `ALTER`, and a restart of the member detaches it

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** A writer drops a table without `SYNC`, and its successor restores it while that drop is pending. After
  a later failback, `ALTER` fails with `EROFS`. After a restart of the member, the writer's ClickHouse lacks the table.
  The pool keeps its rows.
- **Cause:** `PendingHandovers::observe_change()` records a demotion for any followed definition whose UUID has a
  binding, even that of a dropped table. The agent has no such table to demote, so the record stays.
  Release 91f9ec8 accepts the `ALTER`; b3baa09c added the check that refuses it.
- **Fix:** The mount records no demotion for a UUID whose drop is pending.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_restore/test_restore_after_promotion.py::test_restored_table_accepts_an_alter_after_the_failback`
