# An outage during the creation of a system log's table blocks every query

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** An outage during the creation of a system log's table blocks every query.
- **Cause:** ClickHouse holds the mutex of `system` during the commit, and the agent's listing needs it.
- **Fix:** The definition of a table `system.*_log` is committed in the background, without a probe.
- **Cost:** If the mount ends before that commit, ClickHouse creates the table again, without its rows. Not measured.
- **Test:** `tests/system/regressions/test_interrupted_reads.py::test_outage_during_the_creation_of_a_system_log_blocks_no_query`
