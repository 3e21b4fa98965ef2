# A table named `tmp_mutation_*` is lost at a restart

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's plain use.
- **Symptom:** Followers never showed the table, and the writer lacked it after a clean restart.
- **Cause:** `DiskLayout::locate_ref` gave no ref to any file with that prefix, including a definition.
- **Fix:** Only `tmp_mutation_N.txt` counts as a staged mutation.
- **Cost:** None known; not measured.
- **Test:** `tests/system/regressions/clickhouse_disk/test_table_placement.py::test_table_and_database_with_a_staging_prefix_are_stored`
