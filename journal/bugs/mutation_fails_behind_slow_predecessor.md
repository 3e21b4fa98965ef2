# Under CPU load alone, a mutation can fail with `EAGAIN` after 7 s

Severity: other. Status: open.

- **Found by:** [a benchmark](../mount-resume.md#measurements) on an overloaded machine.
- **Symptom:** Nine mutations were refused as out of order, without a fault. The test imitates a delayed statement by
  making its file calls.
- **Cause:** `MutationOrder` waits 7 s for ClickHouse to register the previous mutation. It extends that time for a
  stopped process, but not for a thread without CPU time.
- **Fix:** Not attempted. The timeout could count only the time in which the previous statement's thread is blocked. The
  refused statement can be repeated.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/test_delayed_mutation.py::test_mutation_succeeds_after_a_predecessor_without_cpu_time`
