# `DROP DATABASE` of a database with own and followed tables also hides the followed ones for seconds

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** The statement succeeds. If the database is then created again, a `Merge` table lacks the followed rows
  until the agent's next audit.
- **Cause:** ClickHouse drops every table of the database.
- **Fix:** Partial. `DROP DATABASE` and `TRUNCATE DATABASE` are refused if the database has only followed tables. With
  an own table they still succeed: ClickHouse has shut every table down before its first call, and the agent cannot
  reload a local one. Neither of two writers that share a database could drop it.
- **Cost:** A refusal reloads the database's tables. A drop in a database with followed tables takes one more statement.
- **Test:** `tests/system/regressions/test_followed_databases.py::test_drop_of_a_shared_database_hides_no_followed_row`,
  `tests/system/regressions/test_followed_databases.py::test_follower_refuses_to_drop_a_followed_database`
