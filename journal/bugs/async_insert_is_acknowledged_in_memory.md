# With `wait_for_async_insert = 0`, an acknowledged `INSERT` is not durable

Severity: lost data. Status: fixed.

- **Found by:** a model-run review of ClickHouse's source.
- **Symptom:** Not reproduced: the embedded build has no queue of asynchronous inserts.
- **Cause:** `clickhouse-server` replies once the rows are in that queue.
- **Fix:** A constraint of the generated profile refuses the setting.
- **Cost:** Clients that send it must remove it.
- **Test:**
  `tests/system/regressions/clickhouse_agent/test_profile_constraints.py::test_insert_that_would_not_wait_for_its_commit_is_refused_without_effect`
