# `backup` keeps erased bytes that a member has repacked in a copy whose generation is ahead of the pool's

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** Members read the copy while the pool's collector did not run. After `gc --erase` in the pool and a successful `backup`,
  a blob of the copy still had the erased bytes.
- **Cause:** `InventoryUpdate::add_range` retains each unneeded blob for which `is_in_window` holds, which includes every generation that the pool has not reached.
- **Fix:** Members do not repack in a copy that can be updated. Deleting the blobs of later generations instead could let a late DELETE
  remove one that a later run needs.
- **Cost:** A blob that an earlier release has repacked there stays until the pool has passed its generation.
- **Test:** `tests/system/regressions/maintenance/test_updates_of_read_backups.py::test_backup_deletes_erased_bytes_that_the_copy_has_repacked`
