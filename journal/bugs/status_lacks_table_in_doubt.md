# The status lacks a table in doubt for a moment after its statement has failed

Severity: other. Status: fixed.

- **Found by:** the project's earlier tests; it was among [the recorded limits](../recorded-limits.md).
- **Symptom:** A client found no `clickhouse_table_in_doubt`, and its next `INSERT` failed.
- **Cause:** The agent polls the mount every 200 ms, and the status had only a periodic sample of the agent's problems.
- **Fix:** `/v1/status`, `/v1/health` and `/readyz?write` read the tables in doubt from the mount, and then from the
  agent. The mount alone was not enough: it ends a reload before the agent has dropped the insert barrier. Peers still
  get the sample.
- **Cost:** Those requests wait for the mount's and the agent's threads. Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_doubt_reports.py::test_table_is_reported_in_doubt_when_its_statement_has_failed`
