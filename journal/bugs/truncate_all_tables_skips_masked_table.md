# `TRUNCATE ALL TABLES` just after ClickHouse's start skips an own table that is not loaded yet, and succeeds

Severity: wrong answer. Status: fixed.

- **Found by:** the model that tried [masks for large tables](../table-states.md#a-writers-start), in a test of each kind of statement on a mask.
- **Symptom:** The table keeps its rows. Only a table whose expressions read a followed table, one whose load has failed, and those that materialized
  views connect to them are masked.
- **Cause:** The mask was a view. The statement skips views, and makes no call to the mount.
- **Fix:** The mask of a table with rows is a table, `AS merge(...)` of an absent database, which refuses `TRUNCATE`. Its analysis fails too, so
  a table whose expressions read a masked one is masked in turn.
- **Other options:** `AS view(...)` does not parse. A table function whose creation fails, such as `loop`, also refuses `SYSTEM STOP MERGES`, but fails
  `SELECT * FROM system.tables`. An `Alias` has no columns, so a `Buffer` table would discard its rows.
- **Cost:** A mask's "not loaded yet" has the code `UNKNOWN_DATABASE`. At `max_table_num_to_throw`, a view still replaces the mask during the table's load. A followed
  table's placeholder is [still a view](follower_acknowledges_view_truncate.md).
- **Test:** `tests/system/regressions/clickhouse_agent/test_masked_table_statements.py::test_truncate_of_all_tables_empties_a_masked_table_or_fails`
