# Some DDL waits through an outage, and blocks the other tables of its database

Severity: hang. Status: open.

- **Found by:** the project's earlier tests; an independent, model-run test reproduced it.
- **Symptom:** `MODIFY COMMENT`, `DETACH ... PERMANENTLY`, `DROP DATABASE` and `DROP VIEW` with an inner table get no
  reply until the store recovers. According to the code, neither does an `ALTER`, `EXCHANGE` or `DROP` in `system` whose
  commit was sent, and it blocks the agent too.
- **Cause:** ClickHouse has changed its memory before the first call of these statements, and reverts nothing after an
  error. An error would leave it showing a state that the pool lacks.
- **Fix:** None. Failing the first call was tried on a local disk. After the failed `MODIFY COMMENT`, `system.tables`
  had the new comment. After the failed `DETACH`, queries and the retry got `UNKNOWN_TABLE`. Only the call's wait keeps
  the database's mutex, which hides the uncommitted comment, so an error would replace this hang with a wrong answer.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_disk/test_interrupted_statements.py::test_every_definition_change_gets_a_reply_in_an_outage`
