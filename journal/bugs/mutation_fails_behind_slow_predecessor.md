# Under CPU load alone, a mutation can fail with `EAGAIN` after 7 s

Severity: other. Status: fixed.

- **Found by:** [a benchmark](../mount-resume.md#measurements) on an overloaded machine.
- **Symptom:** Nine mutations were refused as out of order, without a fault. The test imitates a delayed statement by
  making its file calls.
- **Cause:** `MutationOrder` waited 7 s for ClickHouse to register the previous mutation. It extended that time for a
  stopped process, but not for a thread without CPU time.
- **Fix:** The query for the registration also reports whether `system.processes` lists the previous statement's thread, and each
  such answer restarts the timeout. A mutation is still refused after 7 s without any answer.
- **Cost:** A waiter also sends that query before the previous mutation's rename.
- **Test:**
  `tests/system/regressions/clickhouse_agent/test_delayed_mutation.py::test_mutation_succeeds_after_a_predecessor_without_cpu_time`
  and `StatementModelTest.MutationDoesNotTimeOutWhileThePreviousStatementIsRunning`
