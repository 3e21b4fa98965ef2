# An unacknowledged transaction can first appear after the lapse, if its commit write lands late and its writer and every witness have rebooted or are unreachable

Severity: wrong answer. Status: open.

- **Found by:** the model of verdicts, and an independent, model-run review of the [prepare write](../prepare-write.md).
- **Symptom:** An insert's commit write stalled. The client got `outcome_unknown`, the member was killed, and the write landed after
  the lapse, before any fence. The next process listed the part.
- **Cause:** S3 cannot make a PUT conditional on the time, so the head equals that after an acknowledged commit.
- **Fix:** [Witnesses](../witnesses.md) void the write if any one of them, or a restarted process on one of their machines, answers. No
  fix is known for the rest: a write that must survive the loss of every machine has to count without evidence.
  A verdict by `Last-Modified` [lost acknowledged writes](restamped_head_voids_acknowledged_write.md).
- **Cost:** All members agree on the verdict, and no acknowledged write is affected.
- **Test:** `tests/system/regressions/refs/test_late_head_write.py`: `test_late_commit_write_of_a_dead_holder_is_void` passes, and
  `test_late_commit_write_is_void_after_the_loss_of_every_register` is the expected failure.
