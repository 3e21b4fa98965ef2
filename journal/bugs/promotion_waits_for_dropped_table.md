# `promote` times out, and is repeated, if a client drops or renames a promoted table before it returns

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the SQL endpoint, with continuous DDL during promotions.
- **Symptom:** One of five commands returned 40 to 50 s after its handover. In a test with one `DROP`, the request failed after 15 s with "the agent lacks table".
- **Cause:** The request took a table that the agent did not have for one that its feed had not reached yet.
- **Fix:** It asks the member, and stops waiting for a table without a definition. The independent test was not repeated.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_agent/test_delayed_agent_statements.py::test_promotion_succeeds_if_a_client_drops_a_table_that_is_already_writable`
