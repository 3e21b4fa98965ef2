# The SQL endpoint acknowledges `SYSTEM PAUSE VIEW` on a follower, and misroutes some other statements

Severity: wrong answer. Status: fixed.

- **Found by:** a model's review of the endpoint's parser against ClickHouse's grammar.
- **Symptom:** `SYSTEM PAUSE VIEW`, `STOP MOVES` and `STOP CLEANUP` of one table succeeded on the follower that received them, and the writer continued.
  `DELETE` and `UPDATE` were misrouted if the table or its database was named `index`, `view`, `dictionary` or `database`. An `INSERT` after a `WITH` clause
  of over 256 KiB was taken for a query, which may be sent twice.
  `SHOW TABLE t` returned the definition of a follower's substitute.
- **Cause:** The parser lacked those keywords, expected a kind of object after `DELETE FROM`, and sees only the start of a statement.
- **Fix:** These statements go to the table's writer. A `WITH` clause without an end runs locally, and is never repeated.
- **Cost:** None.
- **Test:** `StatementTest.Changes`, `StatementTest.Queries`
