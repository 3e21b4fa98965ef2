# After a refused `promote`, the writer discards retried inserts as duplicates

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse under faults.
- **Symptom:** 486 of 497 acknowledged rows existed after 8 refusals.
- **Cause:** The tables were read-only before the check that refused the promotion. That failed a part's rename after
  ClickHouse had recorded its block for deduplication.
- **Fix:** `check_handover` also runs before the tables become read-only. If a handover is still cancelled afterwards,
  each table that has refused a change is in doubt as soon as it is writable, which withdraws its early commits and
  reloads it (`test_table_is_reloaded_after_a_cancelled_handover_has_refused_its_statement`).
- **Cost:** One more query per promotion. Without `--clickhouse-url`, such a table needs a restart of ClickHouse. Not
  measured.
- **Test:** `tests/system/regressions/clickhouse_disk/test_refused_statements.py::test_refused_promotion_fails_no_insert`
