# An unacknowledged transaction that was stored within the lease can first appear after the lapse, if its commit write lands late and its writer is dead or unreachable

Severity: wrong answer. Status: open.

- **Found by:** the model of verdicts, and an independent, model-run review of the [prepare write](../prepare-write.md).
- **Symptom:** An insert's prepare write landed in time, and its commit write stalled. The client got `outcome_unknown`, the
  member was killed, and the commit write landed after the lapse, before any fence. The next process listed the part.
- **Cause:** S3 cannot make a PUT conditional on the time, so the head equals that after an acknowledged commit.
- **Fix:** None is known. [A third write only moves the case](../prepare-write.md#what-no-protocol-can-exclude). Earlier releases
  voided a late last write by an exact `Last-Modified`, or by a member's read after the lapse, so this case is wider than
  it was where they had that evidence. It [lost acknowledged writes](restamped_head_voids_acknowledged_write.md).
- **Cost:** All members agree on the verdict, and no acknowledged write is affected.
- **Test:** `tests/system/regressions/test_late_head_write.py::test_late_commit_write_of_a_dead_holder_is_void`
