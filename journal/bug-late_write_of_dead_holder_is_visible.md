# A write that lands after its lease has lapsed becomes visible if its writer is dead and no member has seen the lapse

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run audit of [the recorded limits](recorded-limits.md).
- **Symptom:** With a store that stamps arrivals, an insert got `outcome_unknown`, its member was killed, and the PUT
  landed after the lapse. The next process listed the part.
- **Cause:** S3 cannot make a PUT conditional on the time, so the bucket equals that after a timely, acknowledged write.
- **Fix:** None is known: voiding the write would void the acknowledged one too. See [the verdicts](verdicts.md).
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/test_late_head_write.py::test_late_write_of_a_dead_holder_is_void_if_the_store_stamps_arrivals`
