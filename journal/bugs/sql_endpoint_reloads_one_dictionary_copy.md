# `SYSTEM RELOAD DICTIONARY` through the SQL endpoint reloads one server's copy

Severity: wrong answer. Status: fixed.

- **Found by:** a model-run comparison of 127 statements through alternating endpoints with the same statements on one server.
- **Symptom:** The statement succeeded, and a consistent `dictGet` on another server still returned the old value. `--sql-convert` also removed its `ON CLUSTER`.
  Likewise, `SYSTEM STOP MERGES` without a table left the writer's mutation running, and a later `START` could miss the server that had stopped.
- **Cause:** Each server loads a dictionary for itself, and the statement ran where it arrived.
- **Fix:** The member sends it to each running member with an endpoint in turn, as a consistent statement, and returns the first failure. So it does with `SYSTEM DROP QUERY CACHE`, and
  with `STOP` and `START` of all merges, moves or views. All are idempotent.
  A refusal would have been shorter, but migrations contain the statement.
- **Cost:** The reloads are sequential. The statement fails if a running member's ClickHouse is down or lacks the dictionary; the others are still reloaded,
  so the error is never `transient`. An independent, model-run test found that the first version got that wrong.
  A ClickHouse whose member is not running keeps its copy until its `LIFETIME` ends.
- **Test:** `tests/system/regressions/sql_endpoint/test_sql_endpoint_routing.py::test_reload_of_a_dictionary_reaches_every_server`,
  `tests/system/regressions/sql_endpoint/test_sql_endpoint_routing.py::test_statement_that_only_some_servers_have_run_is_not_transient`,
  `StatementTest.Changes`
