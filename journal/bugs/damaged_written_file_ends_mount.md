# The loss of a closed, uncommitted file on the state disk ends the whole mount

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run audit of [the recorded limits](../recorded-limits.md).
- **Symptom:** Its rename failed with `EIO`, and a later write to another table failed too. Files of ClickHouse's parts are
  exempt.
- **Cause:** The commit fails permanently, which ends the mount's log.
- **Fix:** The rename of a staging directory first reads its files, and fails alone if one is damaged. For any other file, the
  pending changes of its table are rejected, as after a handover, so the old contents return. That table then refuses changes with
  `EIO` until an `fsync` has reported the loss, because a later change can depend on a discarded one. Other tables continue.
- **Cost:** That rename reads each file above 64 KiB once more. A lost file of the root still ends the mount if a removal there,
  or a change of ClickHouse's in the private table, is pending too.
- **Test:**
  `tests/system/regressions/filesystem/test_damaged_written_file.py::test_lost_file_of_a_staging_directory_fails_only_its_rename`,
  `tests/system/regressions/filesystem/test_damaged_written_file.py::test_mount_accepts_other_writes_after_a_closed_file_is_lost`,
  `tests/system/regressions/filesystem/test_damaged_written_file.py::test_lost_rewrite_keeps_the_old_content_and_fails_changes_until_an_fsync`
