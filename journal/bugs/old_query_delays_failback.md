# A query from before a demotion keeps its table read-only after a failback, until it ends

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run audit of the limits that the manual and the journal record.
- **Symptom:** The failback did not return within 30 s. It finished after `KILL QUERY`.
- **Cause:** The query keeps the earlier writable table of that directory alive, and the agent loads no second one
  beside it.
- **Fix:** While a table has no writer for that reason, the agent cancels the queries that began before the demotion and may use
  the table, once the demotion is 10 s old. A native client's query [still waits](native_query_delays_writable_table.md).
- **Cost:** Such a query fails with `QUERY_WAS_CANCELLED`.
- **Test:**
  `tests/system/regressions/clickhouse_disk/test_statements_beside_replacements.py::test_failback_finishes_beside_query_from_before_the_demotion`
