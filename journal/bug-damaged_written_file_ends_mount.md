# The loss of one uncommitted file on the state disk ends the whole mount

Severity: crash. Status: open.

- **Found by:** an independent, model-run audit of [the recorded limits](recorded-limits.md).
- **Symptom:** Its rename failed with `EIO`, and a later write to another table failed too. Files of ClickHouse's parts are
  exempt.
- **Cause:** The commit fails permanently, which ends the mount's log.
- **Fix:** Not attempted. Proposed: verify the file before its rename is queued.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/test_damaged_written_file.py::test_mount_accepts_other_writes_after_a_written_file_is_lost`
