# In an outage, the writer's `count()` shows half of a partition statement

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse under faults.
- **Symptom:** After a failed `ATTACH PARTITION` of two parts, `count()` had one. After `MOVE PARTITION`, both tables
  had the rows.
- **Cause:** ClickHouse activates these parts one by one, and the outage failed the last rename. `count()` makes no call
  that a doubt could refuse.
- **Fix:** Once a part is active, the last rename waits for its commit.
- **Cost:** The statement, and the queries behind its parts lock, wait for the end of the outage instead of failing.
- **Test:** `tests/system/regressions/test_interrupted_statements.py::test_count_shows_no_part_of_an_interrupted_partition_statement`
