# In an outage, embedded ClickHouse can return a partial result for a query of cached rows

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** In an outage, embedded ClickHouse can return a partial result for a query of cached rows.
- **Cause:** The agent cancels every query that has used a stalled thread. If its pipeline has finished, the embedded build discards its remaining blocks and reports success.
- **Fix:** Not attempted. `system.processes` does not name a thread's current query, and sparing the real reader would return default values.
  `system.stack_trace` names it, in the embedded build too, but needs a signal handler on that thread, which cannot run during the stalled call.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_interrupted_reads.py::test_outage_does_not_truncate_the_result_of_a_cached_table`
