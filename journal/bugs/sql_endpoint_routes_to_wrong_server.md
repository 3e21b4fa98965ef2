# The SQL endpoint runs some statements on the wrong server, or without its consistency wait

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test and review of the SQL endpoint.
- **Symptom:** `KILL MUTATION` succeeded on a reader, and the mutation kept running. A write in a multipart form was refused by a reader, and a query with
  the field `select_sequential_consistency` was stale.
- **Cause:** Whatever the parser did not recognize ran locally, and it read no form. It also ignored the statements after `PARALLEL WITH`, and missed
  that `IN table` and `INSERT ... WITH format(...)` read other tables.
- **Fix:** The fields of a form are parsed. `KILL MUTATION` goes to the writer of the one table that it names. Any other condition, a form without
  a statement in its start, and `PARALLEL WITH` are refused.
- **Test:** `tests/system/regressions/sql_endpoint/test_sql_endpoint_routing.py::test_statement_in_a_form_is_routed_and_consistent`,
  `tests/system/regressions/sql_endpoint/test_sql_endpoint_routing.py::test_kill_mutation_reaches_the_writer`, and `StatementTest`
