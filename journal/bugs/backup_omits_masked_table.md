# A `BACKUP` just after ClickHouse's start stores a masked table without its rows

Severity: lost data. Status: fixed.

- **Found by:** the model that tried [masks for large tables](../table-states.md#a-writers-start), in a test of each kind of statement on a mask.
- **Symptom:** The `BACKUP` succeeded, and its `RESTORE` gave an empty table. The pool had every row.
- **Cause:** A start masks an own table whose expressions read a followed one, or whose load has failed. ClickHouse takes the definition from the
  file, which is the table's, and the rows from its memory, where the mask is a view.
- **Fix:** Until the mask is replaced, the mount cancels a `BACKUP` that opens that file. Refusing the open made `BACKUP DATABASE` omit the table, and
  succeed. Between ClickHouse's first answer and the agent's connection, the file is still the mask's, and the `BACKUP` [waits](backup_stores_placeholder.md).
- **Cost:** One `KILL QUERY` for each open of such a file.
- **Test:** `tests/system/regressions/clickhouse_agent/test_masked_table_statements.py::test_backup_of_a_masked_table_has_its_rows_or_fails`
