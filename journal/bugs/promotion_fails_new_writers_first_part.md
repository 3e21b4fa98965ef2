# During a promotion, `CREATE` or `RENAME TABLE` on the new writer can fail with "Read-only file system"

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A program writes the first part of a table while its member is promoted for another member's tables, and gets
  `EROFS`. With PUTs that take 0.3 s, a loop of `CREATE TABLE` statements did so in 13 of 15 promotions.
- **Cause:** The pattern covered tables without refs, which were frozen until the acceptance. The mount reported that as a permanent error.
- **Fix:** A move in the catalog lists its names, and freezes no other.
- **Cost:** None.
- **Test:** `tests/system/regressions/filesystem/test_mount_rename_results.py::test_first_part_of_a_table_is_published_after_an_overlapping_promotion`,
  `tests/system/regressions/clickhouse_promotion/test_create_during_promotion.py::test_create_table_gets_no_permanent_error_during_a_promotion`
