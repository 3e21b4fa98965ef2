# The limit of 4,096 follow rules applies only to one request

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** A second POST stored 4,097 rules, which a PUT then refused.
- **Cause:** Only the request's operands were counted.
- **Fix:** A request that would grow the stored rules past the limit is 413. A start still adds its configured rules.
- **Cost:** none expected; not measured.
- **Test:** `tests/system/regressions/replication/test_follower_state.py::test_follow_rule_limit_counts_stored_rules`
