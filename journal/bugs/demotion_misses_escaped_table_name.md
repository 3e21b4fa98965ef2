# A demotion acknowledges an unapplied synchronous mutation whose table name has an escape sequence

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run audit of [the recorded limits](../recorded-limits.md).
- **Symptom:** ``ALTER TABLE d.`\x74` DELETE`` with `mutations_sync = 1` succeeded while the new writer still had the
  row.
- **Cause:** ClickHouse reports success when the table is detached. The agent selected the statements to cancel with a
  regular expression on their text, [as before](demotion_acknowledges_unapplied_mutation.md). That also missed a
  text that ClickHouse had truncated before the name.
- **Fix:** `cancel_mutation_statements` takes the name from the statement as ClickHouse formats it. While the table has
  an unfinished mutation, it also cancels the statements that it cannot parse, and those on an `Alias` table or a
  materialized view. The agent's user still needs `KILL QUERY`.
- **Cost:** Such a statement can be cancelled although it concerns another table. Not measured.
- **Test:**
  `tests/system/regressions/clickhouse_promotion/test_demoted_mutations.py::test_demotion_fails_waiting_mutations_whose_text_lacks_the_table_name`
