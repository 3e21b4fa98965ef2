# `TRUNCATE DATABASE` of a database with local and followed tables hides the followed ones for seconds

Severity: wrong answer. Status: open.

- **Found by:** the fix of [the same fault in other databases](bug-follower_drops_followed_database.md).
- **Symptom:** The statement succeeds, and a `Merge` table lacks the followed rows until the agent's next audit.
- **Cause:** ClickHouse drops every table, and keeps the database.
- **Fix:** A refusal was tried, and [broke the local tables](bug-refused_truncate_breaks_local_tables.md), which
  ClickHouse shuts down before its first call.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_followed_databases.py::test_truncate_of_a_database_with_a_local_table_hides_no_followed_row`
