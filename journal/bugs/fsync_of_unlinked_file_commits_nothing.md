# `fsync` of an unlinked file succeeds before the mount's earlier changes are durable

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A program closes one file, unlinks another, and calls `fsync` on that. On return, the pool has neither change.
- **Cause:** `FileWriter::sync_node()` returns without a commit if the file is not linked.
- **Fix:** It commits the earlier changes first, except for ClickHouse's files.
- **Cost:** Such an `fsync` waits for a commit.
- **Test:** `tests/system/regressions/filesystem/test_fsync_of_earlier_changes.py::test_fsync_of_an_unlinked_file_commits_earlier_changes`
