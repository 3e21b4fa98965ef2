# A promotion deletes a retained replica in a table that the new writer has never had

Severity: lost data. Status: fixed.

- **Found by:** a model-run review of the code.
- **Symptom:** A reader follows a spare, and retains a part that its writer drops after `follow remove`. The spare is promoted from that writer,
  and the reader drops the last ref. Likewise if the part is a third writer's, whose drop the old writer has replicated.
- **Cause:** [The check](promotion_deletes_retained_part.md) selected its tables by the new writer's state, which does not show what its followers
  retain, and considered only the refs that the promotion's two members write.
- **Fix:** It checks every moved table, the refs of every writer, and the old writers of a pending move that it takes over.
  A member records in `pool/state` that it removes a follow rule, before it does. Until then, or a drop or repair of a member, the check is skipped.
- **Other options:** Reading every member in every promotion was built first. One throttled head then prevented all failovers, which three tests in
  `test_promotion_with_third_members.py` reject. Skipping an unreadable member would delete its replicas.
- **Cost:** After such an event, and in an upgraded or restored pool, each promotion or failover reads the stored state of every member, 32 at a time,
  and fails transiently while one is throttled. The duration was not measured.
- **Test:** `RetainedReplicaTest` in `tests/unit/member/catalog_test.cc`
