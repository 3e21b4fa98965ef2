# A `Join` or `Set` table with a missing blob answers as if it were empty

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse under faults.
- **Symptom:** `count()` was 0 and `joinGet` returned default values, without an error.
- **Cause:** Embedded ClickHouse takes a failed read for the end of the file, and both guards against that exempted
  these files.
- **Fix:** Their `open` verifies the stored bytes, and fails the table's load.
- **Cost:** The member reads such a file once more before ClickHouse does. Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_failed_table_loads.py::test_damaged_table_fails_its_own_queries_until_it_is_readable`
