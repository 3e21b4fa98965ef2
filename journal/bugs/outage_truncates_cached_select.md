# In an outage, embedded ClickHouse can return a partial result for a query that the agent cancels, except behind `tools/clickhouse_server.py`

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** In an outage, embedded ClickHouse can return a partial result for a query of cached rows.
- **Cause:** The agent cancels every query that has used a stalled thread. If its pipeline has finished, the embedded build discards its remaining blocks and reports success.
- **Fix:** Partial. The fault is the embedded server's, so `tools/clickhouse_server.py` fails each `SELECT` that a `KILL QUERY
  ... ASYNC` has matched. Another program that embeds chdb would need the same. The agent also cancels fewer queries:
  ClickHouse repeats a read after `EINTR`, and counts that in its query's `ReadBufferFromFileDescriptorRead`. If several
  queries list a stalled thread, the agent interrupts the read until it has seen one offset four times. `ReaderTracker`
  then excludes each `SELECT` whose count has stayed the same while another's has changed. A query that still reads
  other files, or has another `local_filesystem_read_method`, is cancelled as before, and so is any after a stalled
  lookup or a damaged read: sparing the real reader would return default values. `system.stack_trace` names a thread's
  query, but needs a signal handler on that thread, which cannot run during the stalled call.
- **Still open:** Only the tests, benchmarks and demonstration use that script. The member still cancels such queries,
  and the library still truncates their results. The expected failure shows that with a `KILL QUERY` that the script does
  not intercept. `clickhouse-server` was not tested.
- **Cost:** A read on a shared thread is repeated up to 12 times before it fails, and each further file of its query can
  add 100 ms. Not measured.
- **Test:**
  `tests/system/regressions/test_interrupted_reads.py::test_outage_does_not_truncate_the_result_of_a_cached_table`,
  `tests/system/regressions/test_interrupted_reads.py::test_killed_select_returns_no_partial_result`
