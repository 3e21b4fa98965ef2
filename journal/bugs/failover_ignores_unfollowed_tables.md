# No failover happens if the follow pattern matches no table of the writer

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** With `--failover-for db1 --follow 'db1:events_*'`, a table `logs` never moved.
- **Cause:** The failover looked for tables only among its own replicas.
- **Fix:** A member that knows no table to take, and does not follow all of the writer's, reads the writer's summary.
- **Cost:** In that state, one head read and one summary load every 2 s. Not measured.
- **Test:** `tests/system/regressions/replication/test_promotion_plans.py::test_failover_takes_unfollowed_tables`
