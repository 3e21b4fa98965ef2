# Followers lack a Log table's column named `tmp_insert_*` or `tmp_merge_*`

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's plain use.
- **Symptom:** Queries on a follower failed with `FILE_DOESNT_EXIST`.
- **Cause:** `FollowedTable`, and the suspension before a reload, took the column's file for a staged part.
- **Fix:** Both use `StagingName::parse`, which requires a whole part name.
- **Cost:** None known; not measured.
- **Test:** `tests/system/regressions/clickhouse_disk/test_table_placement.py::test_log_column_with_a_staging_prefix_is_stored_and_followed`
