# The SQL endpoint misreports the outcome of interrupted requests

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the SQL endpoint.
- **Symptom:** An `INSERT` whose body ended early had inserted 190,000 rows, and got the class `permanent`. After SIGTERM, a request that
  waited for its writer delayed the exit by `--drain-timeout`, and then lost its connection, although it had not been sent.
- **Cause:** The error of the body's stream was passed on with its own code, so a transient one would even have claimed that the write had no effect.
  The retry loops ended only after the listener had closed its connections.
- **Fix:** Every failure of a body whose start has been sent is `outcome_unknown`. The loops end when the shutdown begins.
- **Test:** `tests/system/regressions/sql_endpoint/test_sql_endpoint_routing.py::test_insert_whose_body_ends_early_has_an_unknown_outcome`,
  `tests/system/regressions/sql_endpoint/test_sql_endpoint_routing.py::test_sigterm_answers_a_request_that_waits_for_its_writer`
