# A crash after a `rename` on the mount loses a file that was closed earlier, during a refused PutObject of its key

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A file is rewritten and closed while a PutObject of its key with `If-None-Match` is queued, which then
  gets 412. A later `rename` of another file returns. After a crash, the pool has the rename and the file's old content.
- **Cause:** The release of a file with a locked ref waits, and only `sync_node()` calls `wait_for_locked_files()`. That
  came with the fix of [mount_call_reverts_overlapping_write](mount_call_reverts_overlapping_write.md).
- **Fix:** Every changing call outside ClickHouse's disk waits for a locked file with unflushed writes, as `fsync` does.
- **Cost:** While another interface commits a file that is being written on the mount, those calls wait for that commit.
- **Test:** `tests/system/regressions/filesystem/test_mount_ref_locks.py::test_rename_commits_a_file_that_was_closed_during_a_refused_put`
