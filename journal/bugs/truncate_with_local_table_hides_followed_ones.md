# `TRUNCATE DATABASE` of a database with local and followed tables hides the followed ones for a moment

Severity: wrong answer. Status: open.

- **Found by:** the fix of [the same fault in other databases](follower_drops_followed_database.md).
- **Symptom:** The statement succeeds, and a `Merge` table lacks the followed rows in a query that follows at once.
- **Cause:** ClickHouse drops every table, and keeps the database.
- **Fix:** Partial. When the mount admits the drop of a followed table, it sends the `ATTACH` of a placeholder, whose
  queries fail. In 40 runs, 13 next queries still lacked the rows, for at most 22 ms; before, that lasted until the
  agent's next audit, up to 5 s. No call can delay the reply for that `ATTACH`: the statement's last call to the mount
  holds the lock of the table's name, which the `ATTACH` needs. A delay of 50 ms in that call left 6 of 40. A refusal
  [broke the local tables](refused_truncate_breaks_local_tables.md), which ClickHouse shuts down before its first call.
- **Cost:** One more statement for each followed table of the database.
- **Test:** `tests/system/regressions/test_followed_databases.py::test_truncate_of_a_database_with_a_local_table_hides_no_followed_row`,
  `tests/system/regressions/test_followed_databases.py::test_truncate_of_a_database_replaces_followed_tables_with_placeholders`
