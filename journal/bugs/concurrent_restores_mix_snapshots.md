# Two overlapping restores of ClickHouse tables can leave a mix of their snapshots

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** Both succeeded, and each of two tables equalled another snapshot.
- **Cause:** A restore is planned before it takes the lock, and excludes the tables that were then unchanged.
- **Fix:** The plan no longer excludes the unchanged tables. The restore's transaction fails with a transient
  error if it would change one, and the client's retry makes a new plan. That also covers an INSERT into such
  a table while a single restore waits.
- **Cost:** A restore that meets such a change suspends its tables twice.
- **Test:**
  `tests/system/regressions/clickhouse_restore/test_restore_planning.py::test_overlapping_restores_leave_the_tables_of_one_snapshot`
