# A follower lacks a table whose column type requires a setting that the agent's profile lacks

Severity: other. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A follower lacks a table whose column type requires a setting that the agent's profile lacks.
- **Cause:** The agent attaches the table without the setting.
- **Fix:** Not attempted.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_followed_table_contents.py::test_table_with_an_experimental_type_is_followed`
