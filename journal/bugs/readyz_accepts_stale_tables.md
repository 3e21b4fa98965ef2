# After a lapse, `/readyz?read` is 200 while followed tables are far behind

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run measurement of a fleet at scale.
- **Symptom:** A reader was cut off from the store for 40 s. It then passed the check while 175 of 200 tables lacked
  inserts that were over 10 s old.
- **Cause:** The member's lag ended when it had the changes, and a table's lag only began then. The latter also
  restarted after each step of a backlog.
- **Fix:** Each table has a time before which ClickHouse has all of its writer's changes. It advances with the feed,
  minus the member's lag, and only once a backlog is loaded. The check requires that it is at most 5 s old.
- **Cost:** The agent reads the member's status four times a second. The bound includes up to 0.5 s of that sampling.
- **Test:** `tests/system/regressions/clickhouse_agent/test_readiness_after_lapse.py`
