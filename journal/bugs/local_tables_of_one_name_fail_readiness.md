# Local tables of one name on two writers make every reader unready

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** Local tables of one name on two writers make every reader unready.
- **Cause:** The conflict was reported before the definitions were classified.
- **Fix:** It requires a pooled definition. The member still counts the ref among its name conflicts.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_databases.py::test_local_tables_of_one_name_leave_the_reader_ready`
