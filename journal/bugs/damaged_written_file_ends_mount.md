# The loss of a closed, uncommitted file on the state disk ends the whole mount

Severity: crash. Status: open.

- **Found by:** an independent, model-run audit of [the recorded limits](../recorded-limits.md).
- **Symptom:** Its rename failed with `EIO`, and a later write to another table failed too. Files of ClickHouse's parts are
  exempt.
- **Cause:** The commit fails permanently, which ends the mount's log.
- **Fix:** Partial. The rename of a staging directory first reads its files, and fails alone if one is damaged. Any
  other file is queued for its commit by `close`, which cannot report the loss. Later changes could then be acknowledged
  only without that earlier one, which the mount's order of durability forbids. An `fsync` in a staging directory, and
  its timeout, do not verify it.
- **Cost:** That rename reads each file above 64 KiB once more. Not timed.
- **Test:**
  `tests/system/regressions/test_damaged_written_file.py::test_lost_file_of_a_staging_directory_fails_only_its_rename`,
  `tests/system/regressions/test_damaged_written_file.py::test_mount_accepts_other_writes_after_a_closed_file_is_lost`
