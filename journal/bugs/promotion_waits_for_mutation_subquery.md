# A pending mutation with a slow subquery on its own table delays that table's promotion

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** `promote` reports "a mutation may still read a follower's table", and `/readyz?write` fails. With 60
  parts and a subquery of 1 s, one promotion took 52 s on a loaded machine.
- **Cause:** `TablePromoter::unblock_merges` needs a moment without a running mutation. Each attempt evaluates its
  subquery before the mount refuses it, and ClickHouse keeps repeating the refused ones.
- **Fix:** `unblock_merges` sends `SYSTEM STOP MERGES`, which cancels the running attempts and their subqueries, and
  `SYSTEM START MERGES` once none is left.
- **Cost:** Two more statements for such a table. Without the privilege `SYSTEM MERGES`, the promotion waits as before.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_promotion_with_slow_mutation.py::test_promotion_does_not_wait_for_the_subquery_of_a_mutation`
