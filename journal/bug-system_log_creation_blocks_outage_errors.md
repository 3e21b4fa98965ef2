# An outage during the creation of a system log's table blocks every query

Severity: hang. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** An outage during the creation of a system log's table blocks every query.
- **Cause:** ClickHouse holds the mutex of `system` during the commit, and the agent's listing needs it.
- **Fix:** None. Commit 51a70ab deferred the commit of such a definition, and was reverted: a kill right after the
  acknowledged statement then lost the table, which is worse than the wait.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_interrupted_reads.py::test_outage_during_the_creation_of_a_system_log_blocks_no_query`
