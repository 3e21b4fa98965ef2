# A follower accepts `select_sequential_consistency = 1`, and omits acknowledged rows

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run evaluation on ClickHouse's own HTTP and TCP handlers.
- **Symptom:** 60 of 60 immediate reads on a follower were stale.
- **Cause:** A followed table is a plain MergeTree, which ignores the setting.
- **Fix:** A constraint of the generated profile refuses it. ClickHouse does not apply constraints to the `SETTINGS`
  of a subquery.
- **Cost:** The writer refuses it too, because every server has the same profile.
- **Test:** `tests/system/regressions/clickhouse_agent/test_profile_constraints.py::test_follower_refuses_sequential_consistency`
