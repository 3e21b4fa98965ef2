# At `max_table_num_to_throw`, a follower keeps deleted rows

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run evaluation on ClickHouse's own HTTP and TCP handlers.
- **Symptom:** Both servers had the same limit, and the writer was within it. The follower never applied a `DELETE`.
- **Cause:** A reload attaches a second table, which counts against the limit.
- **Fix:** Views have a separate limit. So after 2 s of that error, the agent exchanges the table with a view whose
  queries fail, drops the table, and attaches the new one. Dropping it without that view would let a `Merge` table
  omit its rows.
- **Cost:** At the limit, a reload takes about 4 s, and the table's queries fail for part of that time.
- **Test:** `tests/system/regressions/clickhouse_agent/test_table_limit_on_follower.py`
