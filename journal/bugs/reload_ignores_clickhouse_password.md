# SIGHUP silently ignores a changed `clickhouse-password`

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The member logged only `configuration_reloaded`, and kept the old password.
- **Cause:** The reload compared only flags, and secrets have none.
- **Fix:** It logs `restart_needed` for the user and the password.
- **Cost:** None expected; not measured.
- **Test:**
  `tests/system/regressions/server/test_member_service.py::test_reload_reports_a_changed_clickhouse_password`
