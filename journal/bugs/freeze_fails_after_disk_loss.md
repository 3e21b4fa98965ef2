# `FREEZE` without a name fails after the loss of ClickHouse's local disk

Severity: other. Status: open.

- **Found by:** the project's earlier tests; an independent, model-run test reproduced it.
- **Symptom:** It fails with `DIRECTORY_ALREADY_EXISTS`, or the mount [refuses it](freeze_changes_earlier_backup.md). Each failure advances the counter: with two earlier backups,
  the third attempt succeeded. `FREEZE WITH NAME` is not affected.
- **Cause:** ClickHouse keeps its counter, `shadow/increment.txt`, on the local disk, while `shadow/N` is durable in the
  pool.
- **Fix:** Not attempted. The member cannot write that file. The agent could advance the counter with `FREEZE`
  statements on a scratch table, but ClickHouse serves before the agent connects, and takes the number before its first
  call to the mount.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_disk/test_freeze_counter.py::test_freeze_adds_a_backup_after_a_disk_loss`
