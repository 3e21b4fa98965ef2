# After a failback, a relink and a drop on the spare delete the writer's part

Severity: lost data. Status: fixed.

- **Found by:** a model-run review of the code.
- **Symptom:** After a failback, the spare relinks a part of a later table of the writer, and drops it. The part
  disappeared on the writer too.
- **Cause:** The relink made the spare a writer of the table, to which [the check of replica
  drops](spare_drop_deletes_writers_part_after_failback.md) does not apply.
- **Fix:** Such a relink fails with `conflict` (`check_replica_relink`), unless it restores a replica that the member
  has dropped.
- **Cost:** After a failback, neither member can relink parts of the other's later tables, which it follows anyway. An
  insert still makes it a second writer, whose drops are replicated.
- **Since then:** Only a part's writer drops it, so the relink is harmless, and is accepted again.
- **Test:** `tests/system/regressions/replication/test_promotion_scope.py::test_relink_and_drop_on_the_spare_keep_the_writers_part_after_failback`
