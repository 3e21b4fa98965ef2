# A `BACKUP` to the disk `blobpool` is lost at a restart if it is an archive in the disk's root, or has a table named `tmp_*`

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse under faults.
- **Symptom:** On a new mount, `RESTORE` fails with `BACKUP_NOT_FOUND` or `FILE_DOESNT_EXIST`.
- **Cause:** `DiskLayout::find_table` gives a file in the disk's root no table, so it is never committed.
  `ClickHousePolicy::get_directory_role` takes the table's directory in the backup for a staged part.
- **Fix:** Files in the disk's root have refs, except ClickHouse's disk checks. No directory below a backup's `.lock` file is
  staged, and a backup whose lock file would have no ref, as in `data/` or `store/`, is refused.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_disk/test_misread_file_names.py::test_backup_on_the_pools_disk_survives_a_restart`
