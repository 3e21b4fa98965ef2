# At `max_table_num_to_throw`, a promotion leaves its tables without a writer

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run review of ClickHouse's use cases.
- **Symptom:** Both servers have the same limit, and the writer is within it. `promote` times out, and neither accepts an `INSERT`.
- **Cause:** The new writer reserves each UUID with a `Null` table, and loads the writable table beside the follower's. Both count
  against the limit, and the old writer is demoted before.
- **Fix:** Views have a limit of their own. After `TOO_MANY_TABLES`, a view reserves the UUID, and the follower's table is exchanged
  with a placeholder and dropped. A manual promotion that would exceed the limit even so is refused before any effect.
- **Cost:** One query for each `promote`. At the limit, a table's queries fail until it is loaded. The limits of views and
  dictionaries are not checked.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_promotion_at_table_limit.py`
