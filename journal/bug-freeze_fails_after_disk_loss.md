# `FREEZE` without a name fails after the loss of ClickHouse's local disk

Severity: other. Status: open.

- **Found by:** the project's earlier tests; an independent, model-run test reproduced it.
- **Symptom:** It fails with `DIRECTORY_ALREADY_EXISTS`. `FREEZE WITH NAME` does not use the counter.
- **Cause:** ClickHouse keeps its counter, `shadow/increment.txt`, on the local disk, while `shadow/N` is durable in the
  pool.
- **Fix:** Not attempted. The member cannot write that file; the agent could advance the counter with `FREEZE`
  statements on a scratch table.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_freeze_counter.py::test_freeze_adds_a_backup_after_a_disk_loss`
