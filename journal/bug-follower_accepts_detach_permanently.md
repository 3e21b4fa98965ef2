# After `DETACH TABLE ... PERMANENTLY` on a follower, it is ready for reads without that table

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A follower acknowledges the statement for a followed table. The table stays absent after later inserts
  and a restart of ClickHouse, and a `Merge` table omits its rows. `/readyz?read` is 200, and `clickhouse-status`
  reports no pending change or error.
- **Cause:** The mount accepts the `.detached` flag of a followed definition, and `Replica::check_listing` takes a
  detached table for a current one.
- **Fix:** Not attempted. Proposed: count a followed table that is detached locally as not loaded, and report it.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_follower_refusals.py::test_follower_that_is_ready_for_reads_has_a_table_after_detach_permanently`
