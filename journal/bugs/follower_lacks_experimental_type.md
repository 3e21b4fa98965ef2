# A follower lacks a table whose column type requires a setting that the agent's profile lacks

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A follower lacks a table whose column type requires a setting that the agent's profile lacks.
- **Cause:** The agent attaches the table without the setting.
- **Fix:** If ClickHouse refuses an ATTACH or ALTER and names an `allow_experimental_*` or `allow_suspicious_*` setting,
  the agent repeats the statement with it. A constraint of its profile still applies.
- **Cost:** One failed statement per setting at each reload of such a table. Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_table_contents.py::test_table_with_an_experimental_type_is_followed`
