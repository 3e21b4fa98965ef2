# A query from before a demotion keeps its table read-only after a failback, until it ends

Severity: hang. Status: open.

- **Found by:** an independent, model-run audit of the limits that the manual and the journal record.
- **Symptom:** The failback does not return within 30 s. It finishes after `KILL QUERY`.
- **Cause:** The query keeps the earlier writable table of that directory alive, and the agent loads no second one
  beside it.
- **Fix:** Not attempted. The agent could cancel the query, but a planned promotion must fail no `SELECT`.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/test_statements_beside_replacements.py::test_failback_finishes_beside_query_from_before_the_demotion`
