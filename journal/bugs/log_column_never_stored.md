# A Log table's column named `tmp_mutation_*` is never stored

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse under faults.
- **Symptom:** After a restart, queries failed because the column's file was absent.
- **Cause:** `DiskLayout::locate_ref` gave no ref to any file with that prefix.
- **Fix:** Only `tmp_mutation_N.txt` counts as a staged mutation.
- **Cost:** None known; not measured.
- **Test:** `tests/system/regressions/clickhouse_disk/test_table_placement.py::test_log_column_with_a_staging_prefix_is_stored_and_followed`
