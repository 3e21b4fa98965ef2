# One temporary rejection leaves `.blobpool` without its row policy

Severity: security. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** One temporary rejection leaves `.blobpool` without its row policy.
- **Cause:** The statement ran once per connection.
- **Fix:** Each audit repeats it until it succeeds.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_follower_access_control.py::test_rejected_row_policy_is_created_again`
