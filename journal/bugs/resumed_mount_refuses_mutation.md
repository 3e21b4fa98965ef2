# After an outage and a member's restart, the mount keeps refusing a mutation

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** After an outage and a member's restart, the mount keeps refusing a mutation.
- **Cause:** The mount kept the refused paths, and the new agent did not know them.
- **Fix:** The agent inherits them.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_interrupted_reads.py::test_failed_mutation_finishes_after_a_restart_of_the_member`
