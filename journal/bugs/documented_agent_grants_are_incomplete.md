# The agent needs privileges that the manual does not list

Severity: other. Status: fixed.

- **Found by:** an independent, model-run evaluation on ClickHouse's own HTTP and TCP handlers.
- **Symptom:** Without `SET DEFINER`, a follower lacked a view and was not ready. Without `ALTER DROP CONSTRAINT`, a
  promotion could not drop its constraint.
- **Cause:** The list was prose, which no test used.
- **Fix:** The manual has the `GRANT` statements, and the test gives the agent exactly those.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_agent/test_documented_agent_grants.py`
