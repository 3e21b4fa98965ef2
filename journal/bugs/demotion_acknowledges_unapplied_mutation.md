# A demotion acknowledges a synchronous mutation that has a comment before its table name

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** The statement succeeded while both servers still returned the deleted row.
- **Cause:** The pattern that selects the statements to cancel did not allow comments.
- **Fix:** Comments count as white space, which may also surround the name's dot. The match is still textual, so it
  misses a name with escapes.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_demoted_tables.py::test_demotion_fails_waiting_mutation_with_comment`
