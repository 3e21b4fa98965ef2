# A promotion from a dropped member removes from its other followers the parts whose replicas the new writer once dropped

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A spare drops its replica of a part. The writer is dropped with `member drop`, and the spare is promoted.
  A reader, which has the last ref of the part, then drops it. If the writer is only stopped, `promote` fails with `conflict`.
- **Cause:** `WriterState::try_load()` loads no state for a dropped member, even while its log is in the bucket, so the
  [check for dropped replicas](promotion_replays_old_replica_drops.md) compares nothing.
- **Fix:** The promotion compares with the dropped member's log, while that exists, and with the states of its
  followers. It fails with `conflict` and names a follower, from which the part can be relinked.
- **Cost:** A promotion from a dropped member loads every member's state. Not measured.
- **Since then:** Only a part's writer drops it, so this state cannot arise, and the fix above is deleted.
- **Test:** `tests/system/regressions/replication/test_replica_drops.py::test_promotion_keeps_a_part_that_the_new_writer_tried_to_change`
