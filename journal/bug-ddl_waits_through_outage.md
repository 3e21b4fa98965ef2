# Some DDL waits through an outage, and blocks the other tables of its database

Severity: hang. Status: open.

- **Found by:** the project's earlier tests; an independent, model-run test reproduced it.
- **Symptom:** `MODIFY COMMENT`, `DETACH ... PERMANENTLY`, `DROP DATABASE` and `DROP VIEW` with an inner table get no
  reply until the store recovers.
- **Cause:** ClickHouse has changed its memory before the first call of these statements, and reverts nothing after an
  error. An error would leave it showing a state that the pool lacks.
- **Fix:** Not attempted. The agent would have to replay each of them after the outage, and `system.tables` would show
  an uncommitted comment meanwhile.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_interrupted_statements.py::test_every_definition_change_gets_a_reply_in_an_outage`
