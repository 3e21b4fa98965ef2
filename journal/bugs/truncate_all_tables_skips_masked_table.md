# `TRUNCATE ALL TABLES` just after ClickHouse's start skips an own table that is not loaded yet, and succeeds

Severity: wrong answer. Status: open.

- **Found by:** the model that tried [masks for large tables](../table-states.md#a-writers-start), in a test of each kind of statement on a mask.
- **Symptom:** The table keeps its rows. Only a table whose expressions read a followed table, one whose load has failed, and those that materialized
  views connect to them are masked. `TRUNCATE TABLE` and `TRUNCATE DATABASE` fail.
- **Cause:** The mask is a view. The statement skips views, and makes no call to the mount.
- **Fix:** None. Wait for `/readyz?write=TABLE`. A mask of a table engine would count against `max_table_num_to_throw`, and so could fail the start.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_agent/test_masked_table_statements.py::test_truncate_of_all_tables_empties_a_masked_table_or_fails`
