# Two overlapping restores of ClickHouse tables can leave a mix of their snapshots

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** Both succeeded, and each of two tables equalled another snapshot.
- **Cause:** A restore is planned before it takes the lock, and excludes the tables that were then unchanged.
- **Fix:** not attempted. Lock first, suspend the unchanged tables too, and plan again.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_restore_planning.py::test_overlapping_restores_leave_the_tables_of_one_snapshot`
