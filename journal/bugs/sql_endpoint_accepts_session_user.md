# The SQL endpoint accepts `EXECUTE AS` for a session, which only one server applies

Severity: security. Status: fixed.

- **Found by:** a model's review of the endpoint's parser against ClickHouse's grammar.
- **Symptom:** By ClickHouse's source, `EXECUTE AS user` without a statement changes the user of the session. The next request can reach another server,
  and would run with the grants and row policies of the original user. It was not reproduced, because the embedded build refuses the statement;
  a server allows it by default since 26.3.
- **Cause:** Whatever the parser does not recognize runs locally.
- **Fix:** The endpoint routes the statement after `EXECUTE AS user`, and refuses the request if it finds none that it routes.
- **Cost:** None.
- **Test:** `StatementTest.RefusesStateOfOneServer`, `StatementTest.RoutesTheStatementAfterExecuteAs`
