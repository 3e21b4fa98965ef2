# A constraint on a limit in the profile of the schema agent's user keeps a follower from attaching any table

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** With a `readonly` or `min` constraint on `max_rows_to_read`, the member logs `clickhouse_check_failed`
  with `SETTING_CONSTRAINT_VIOLATION`, and followed tables are unknown. The previous release attaches them.
- **Cause:** Each listing of the agent sets that limit and others to 0, so that no profile truncates it.
- **Fix:** After that error, the agent repeats the listing without its settings.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_constrained_profile.py::test_follower_attaches_tables_under_a_setting_constraint`
