# The promotion of a spare of an earlier release reverts a `MOVE PARTITION` that the old writer then acknowledges

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet with mixed versions.
- **Symptom:** The writer is paused or killed after the statement's first commit, and a spare that runs 91f9ec8 is
  promoted. The statement succeeds, but the rows stay in the source. After a promotion of only the source, both tables have
  them; after one of only the target, neither has.
- **Cause:** The statement is acknowledged once its `tmp_pending_*` refs are durable, which that release does not publish.
- **Fix:** Every pending ref has a name that the recovery of each version publishes: `tmp_insert_*` for an added part, as in
  [`ATTACH PARTITION`](old_spare_deletes_pending_attach.md), and `tmp_merge_*` for a covering part. A leading zero in the
  last number marks it as pending (`tmp_merge_all_1_1_01`). This version removes the zero when it publishes the part, and
  still reads `tmp_pending_*`. With a spare of 91f9ec8, each of six cases (a pause or a kill; a promotion of both tables, the
  source or the target) failed before and passes now, also after the spare's restart, upgrade and failback.
- **Cost:** A follower of 91f9ec8 applies the moved parts as inserts, so it can briefly show only some of them, without
  any fault: 63 of 1,188 reads during 30 consecutive moves of 10 parts, against 0 of 1,148 before. A follower of this
  version had 0 of 928. A spare of 91f9ec8 keeps the zero in the names of the empty covering parts. Embedded ClickHouse
  loads and removes those; `clickhouse-server` is not tested.
- **Rejected without being built:**
  - Failing the former writer's last rename does not help a statement that was acknowledged in an outage, or a promotion
    of one table.
  - With `tmp_merge_NAME` and no marker, [a rollback](promotion_splits_rollback_of_move.md) cannot be told from the
    renames of merges.
  - `tmp_merge_*` for added parts would keep them atomic on old followers, but recovery does not renumber those, so their
    blocks could collide with those of recovered inserts.
- **Test:** `tests/system/regressions/clickhouse_disk/test_interrupted_partition_statements.py::test_earlier_release_could_publish_a_pending_move`
  CI has no earlier program, so the test checks only the names.
