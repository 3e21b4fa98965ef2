# Nothing reports a profile that overrides `wait_for_async_insert` or `select_sequential_consistency`

Severity: wrong answer. Status: fixed.

- **Found by:** a model-run review of the generated configuration.
- **Symptom:** A user whose profile in `users.xml` sets one of them gets stale answers, or acknowledgements of rows that are only in memory. The member is healthy.
- **Cause:** ClickHouse applies the constraints of the profile `default` to queries, but not to the other profiles of that file.
- **Fix:** ClickHouse cannot prevent it, so the override still takes effect. The agent lists `system.settings_profile_elements`, and health reports
  `clickhouse_setting_overridden` with the users that inherit the element. `CREATE SETTINGS PROFILE`, `CREATE USER` and `ALTER USER` already fail for a user that has the constraints.
  It is a warning, because every server usually has the same users, and all would be critical at once.
- **Cost:** One query every 5 s. The query for `TO` lists and roles is not tested with matching rows, because embedded ClickHouse stores no such entity.
- **Test:** `tests/system/regressions/clickhouse_agent/test_profile_constraints.py::test_health_names_the_user_whose_profile_overrides_a_setting`
