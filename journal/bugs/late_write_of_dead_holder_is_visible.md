# A transaction that first reached the store after its dead member's lease became visible

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run audit of [the recorded limits](../recorded-limits.md).
- **Symptom:** On a store that stamps arrivals, a head write landed after the lease, and its member died. After the restart
  the part existed.
- **Cause:** Without evidence the verdict had to keep the batch, because an acknowledged one left the same bucket.
- **Fix:** A batch's first write is a [prepare write](../prepare-write.md), which never counts by itself. A batch that was
  prepared in time can still count by a late commit write, which is [an open bug](late_commit_of_dead_holder_is_visible.md).
- **Cost:** A second head write per batch; see [the figures](../prepare-write.md#costs).
- **Test:** `tests/system/test_verdicts.py::test_late_write_of_dead_holder_without_followers_is_void`
