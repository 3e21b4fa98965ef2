# A follower's debug log has the keys and passwords of followed definitions

Severity: security. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A follower's debug log has the keys and passwords of followed definitions.
- **Cause:** The agent logged whole statements.
- **Fix:** Logs and errors omit the definition, and mask its literals in replies.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_follower_access_control.py::test_debug_log_omits_the_secrets_of_definitions`
