# An outage during the creation of a system log's table blocks every query

Severity: hang. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** An outage during the creation of a system log's table blocks every query.
- **Cause:** ClickHouse holds the mutex of `system` during the commit, and the agent's listing needs it.
- **Fix:** Not attempted. Defer the commit of such a definition.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_interrupted_reads.py::test_outage_during_the_creation_of_a_system_log_blocks_no_query`
