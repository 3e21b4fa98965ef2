# In an outage, the writer's `count()` shows half of a partition statement

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse under faults.
- **Symptom:** After a failed `ATTACH PARTITION` of two parts, `count()` had one. After `MOVE PARTITION`, both tables
  had the rows.
- **Cause:** ClickHouse activates these parts one by one, and the outage failed the last rename. `count()` makes no call
  that a doubt could refuse.
- **Fix:** The first rename commits all parts as pending refs (`tmp_pending_*`), before any is active. If an outage fails
  that rename, the statement is reverted. Afterwards it is durable, because recovery publishes those refs, so an outage
  ends the last rename with success.
- **Cost:** One more commit for each such statement; not timed. A first fix let the last rename wait through the outage, which
  broke the promise of an error within 10 s.
- **Test:** `tests/system/regressions/clickhouse_disk/test_interrupted_partition_statements.py`
