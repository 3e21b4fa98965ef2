# A promotion removes from every member the parts whose replicas the new writer once dropped

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** A follower dropped its replicas, and was promoted later. The table was then empty on every member.
- **Cause:** The follower's version vector still covered those versions, so it never relinked them. After the handover,
  the old writer and its followers replicated its drops.
- **Fix:** A promotion compares the old writer's stored state with the new writer's, and fails with `conflict` before
  any effect. A failover leaves such a table with the old writer. Relinking automatically would duplicate the rows of a
  local merge. A damaged old writer has no state to compare, so the new writer's replicas then define the
  table.
- **Cost:** Every promotion and failover plan loads the old writer's state, and scans the runs that differ. Not
  measured.
- **Since then:** Only a part's writer drops it, so this state cannot arise, and the fix above is deleted.
- **Test:** `tests/system/regressions/replication/test_replica_drops.py::test_promotion_keeps_a_part_that_the_new_writer_tried_to_change`
