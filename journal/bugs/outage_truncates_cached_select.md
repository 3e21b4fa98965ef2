# In an outage, a `SELECT` over the native protocol ends successfully without its last rows

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet. A later one reproduced it on ClickHouse's own
  TCP handler.
- **Symptom:** In 19 of 20 exports of a `Distributed` table, a slow native client got only some rows, and no error.
- **Cause:** The agent cancelled every query that had ever used a stalled thread. If the pipeline of such a query has
  finished, the TCP handler discards its queued blocks, and reports success.
- **Fix:** A `SELECT` is cancelled only once it is [identified as the reader](../reader-identification.md), and while
  the mount holds that read, so its pipeline cannot finish. No other stalled call cancels a `SELECT`. A user's own
  `KILL QUERY` can still truncate a result, as on a local disk.
- **Cost:** See that entry.
- **Test:**
  `tests/system/regressions/clickhouse_agent/test_interrupted_reads.py::test_outage_cancels_only_the_selects_that_wait_for_the_store`,
  `tests/system/regressions/clickhouse_agent/test_uncompressed_cache.py::test_failed_read_does_not_cancel_a_native_export_that_uses_the_cache`,
  `tests/unit/clickhouse/release_plan_test.cc`
