# A stopped reader that lacks a dropped member's drop prevents a promotion or failover of the table

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the fixes of promotions.
- **Symptom:** A reader is stopped, and a writer drops a part. That writer is dropped; it is created again, or the table has
  another writer. `promote` then fails with `conflict`, although no follower has dropped a replica by itself. An automatic failover leaves
  the table with the dead writer, also 30 s after the reader has restarted.
- **Cause:** A regression of the [comparison with followers](promotion_deletes_readers_last_ref.md). `remove_obsolete_refs()`
  loads the reader's sources by name, and never the retired log from which the reader will apply that drop.
- **Fix:** The check omits a ref that is dropped in a retired log for which the reader has a cursor.
- **Cost:** That log is loaded if the reader has such a ref. Not timed.
- **Since then:** [`member drop`](../member-drop.md) refuses to create this state, and the fix above is deleted.
- **Test:** `tests/system/regressions/maintenance/test_member_drop.py::test_follower_that_needs_the_log_prevents_the_drop`
