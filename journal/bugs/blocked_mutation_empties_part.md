# In a promotion, a pending mutation that reads its own stale table deletes all rows of a part

Severity: lost data. Status: fixed.

- **Found by:** CI. The test below failed in 14 of 66 runs.
- **Symptom:** `DELETE WHERE id NOT IN (SELECT max(id) FROM d.orders)` left no row.
- **Cause:** Until the exchange, the subquery reads the follower's table, so the mount refuses the mutation's results. If
  every row of a part matches, ClickHouse stages the result as `tmp_empty_*`, which the mount took for a partition statement.
- **Fix:** It also refuses an empty part with the blocks and level of an existing one.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_promoted_views.py::test_pending_mutation_reads_current_rows_of_its_own_table`
