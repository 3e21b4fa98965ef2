# The database `system` accepts a materialized view on a followed table, which gets no rows

Severity: lost data. Status: fixed.

- **Found by:** a model-run review of the open bugs.
- **Symptom:** The view stays attached, and has none of the rows that the source's writer inserts.
- **Cause:** The mount checked the source only of a definition that becomes a pooled table's ref.
- **Fix:** `ViewChecks` checks every definition, and a promotion keeps the source of such a view with its writer.
- **Cost:** None.
- **Test:** `tests/system/test_clickhouse_local_databases.py::test_view_on_a_followed_table_is_refused_without_effect`,
  `tests/system/test_clickhouse_local_databases.py::test_source_of_a_local_view_stays_with_its_writer`
