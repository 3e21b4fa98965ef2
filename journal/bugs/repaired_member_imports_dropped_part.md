# After the repair of its head, a member imports a part again that it had dropped, while its followers keep the drop

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of `repair`.
- **Symptom:** A spare drops a part of its source, with or without a promotion. A reader that follows both applies the
  drop. The spare stops, and its head is damaged and repaired. It then lists the part again, and the reader does not. The
  source can be live or dropped. The repair reports lost transactions, but names no part. If the reader follows only the
  spare, the drop stays on both.
- **Cause:** By the code, `ReplicaPromotion::rank_replicas()` ignores a follower's table unless `has_table_from()` the
  damaged member, which a drop alone does not make true. The rebuilt head then lacks the table's version vector, so
  the member takes the source's part for a new one.
- **Fix:** It accepts every table that `depends_on_source()`, which a follower records before it applies a first drop.
  Accepting every table that the follower's rule matches would give the member the tables of the follower's other sources.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/maintenance/test_repair_after_replica_drop.py::test_repaired_member_does_not_import_a_dropped_part_again`
