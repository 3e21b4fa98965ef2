# A promoted mutation can read a followed table that lacks earlier rows

Severity: wrong answer. Status: fixed.

- **Found by:** the model that added batches to promotions, from the code.
- **Symptom:** After `promote --table`, a pending `DELETE WHERE id IN (SELECT ... FROM other)` kept a row whose ID `other` had before the `ALTER`.
- **Cause:** A promotion ordered only its own tables. The new writer's copy of a table that stayed with the old writer could still be loading.
- **Fix:** Such a table first waits until ClickHouse has the member's changes of the followed tables that its mutations may read.
- **Cost:** A blocked reload of such a followed table delays that promotion.
- **Test:** `tests/system/regressions/clickhouse_agent/test_delayed_agent_statements.py::test_promoted_mutation_reads_the_current_rows_of_a_followed_table`
