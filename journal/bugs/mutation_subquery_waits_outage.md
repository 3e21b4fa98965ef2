# A `DELETE` whose subquery reads another table waits through an outage

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A `DELETE` whose subquery reads another table waits through an outage.
- **Cause:** The read belongs to no query and to no source part.
- **Fix:** The agent cancels the overdue statement, while the read waits.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_interrupted_reads.py::test_interrupted_delete_fails_and_then_deletes_the_matching_rows`
