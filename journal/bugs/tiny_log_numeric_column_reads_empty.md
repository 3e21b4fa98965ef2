# A `TinyLog` column with a numeric name and a missing blob reads as empty

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse under faults.
- **Symptom:** A query of the column `2024` succeeded with none of its 100,000 rows.
- **Cause:** `2024.bin` has the name of a `Set` table's file, which the guards against failed reads exempted.
- **Fix:** [That exemption is gone](join_table_loads_empty.md), so the file's `open` fails.
- **Cost:** The first `open` of such a column reads all of it. Not measured.
- **Test:** `tests/system/regressions/clickhouse_disk/test_misread_file_names.py::test_missing_blob_of_a_log_column_with_a_numeric_name_fails_the_query`
