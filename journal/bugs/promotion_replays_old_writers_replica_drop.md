# A promotion deletes the new writer's own part if the old writer once dropped its replica

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A follower drops its replica of a part, and inserts or relinks another part into that table. The part's
  writer, which does not follow it, then takes the table over with `promote`. The part is dropped on every member.
- **Cause:** The new writer applies the old writer's whole log. `find_dropped_parts()` checks only for the replicas that
  the new writer has dropped.
- **Fix:** The check runs in both directions (`find_own_parts`), so the promotion fails with `conflict`. A relink of the
  part on the new writer gives it a version that the drop does not name.
- **Cost:** A promotion scans the tables with several writers that the new writer does not follow. Not timed.
- **Since then:** Only a part's writer drops it, so this state cannot arise, and the fix above is deleted.
- **Test:** `tests/system/regressions/replication/test_replica_drops.py::test_second_writer_of_a_table_drops_only_its_own_parts`
