# After a promotion, a pending mutation can read a stale table if the mutations or definitions of the two name each other

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** A `DELETE ... NOT IN (SELECT ...)` deleted acknowledged rows, because its subquery read the follower's
  older table.
- **Cause:** Tables were loaded independently, and a mutation starts at its table's ATTACH.
- **Fix:** Partial. A table is loaded only after those that its definition and mutations name, directly or through other
  definitions. No order exists for a cycle, in which finished mutations count too. For that, every follower's table must
  be current before the first ATTACH.
- **Cost:** A slow query of one table delays those that name it. Not measured.
- **Test:** `tests/system/regressions/test_promoted_views.py::test_pending_mutation_reads_current_table`,
  `tests/system/regressions/test_promoted_views.py::test_mutations_that_name_each_other_read_current_tables`
