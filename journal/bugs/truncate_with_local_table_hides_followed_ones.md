# `TRUNCATE DATABASE` of a database with local and followed tables hides the followed ones for a moment

Severity: wrong answer. Status: fixed.

- **Found by:** the fix of [the same fault in other databases](follower_drops_followed_database.md).
- **Symptom:** The statement succeeds, and a `Merge` table lacks the followed rows in a query that follows at once.
- **Cause:** ClickHouse drops every table, and keeps the database.
- **Fix:** The statement is refused at its first call, as in a database without local tables. ClickHouse has shut down
  every table by then, so the member reloads the local ones that have background tasks, by `DETACH` and `ATTACH`.
  Attaching a placeholder after each drop was tried first: in 40 runs, 13 next queries still lacked the rows. Dropping
  the own tables after the refusal was rejected, because it could remove rows that were inserted after the error.
- **Cost:** A local table refuses inserts until its reload, and is absent between those two statements.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_databases.py::test_truncate_of_a_database_with_local_tables_has_no_effect`
