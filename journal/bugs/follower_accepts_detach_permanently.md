# After `DETACH TABLE ... PERMANENTLY` on a follower, it is ready for reads without that table

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A follower acknowledges the statement for a followed table. The table stays absent after later inserts
  and a restart of ClickHouse, and a `Merge` table omits its rows. `/readyz?read` is 200, and `clickhouse-status`
  reports no pending change or error.
- **Cause:** The mount accepts the `.detached` flag of a followed definition, and `Replica::check_listing` takes a
  detached table for a current one.
- **Fix:** The mount refuses the flag. The agent replaces a followed table that is detached locally, within a second
  after that refusal, and at its next audit after a plain `DETACH`.
- **Cost:** A followed table cannot be kept detached. Until it is replaced, a `Merge` table omits it, as after any
  `DETACH`. Not measured.
- **Test:**
  `tests/system/regressions/clickhouse_agent/test_follower_refusals.py::test_follower_that_is_ready_for_reads_has_a_table_after_detach_permanently`
