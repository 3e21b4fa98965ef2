# A snapshot or a mutation uses the old content of a file that was rewritten and closed on the mount

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A snapshot that was created 10 ms after a file's `close` had the previous content, and so had a part with
  `base=` its part. The window lasts until the mount's upload and commit end. docs/mount.md says that a change that has
  returned precedes the member's later API writes.
- **Cause:** `create_snapshot()` does not call `commit_buffered_changes()`. `commit()` passes it only the names that it
  writes, and a mutation has read its base by then.
- **Fix:** A manual snapshot, and each read of a base or copied part, first waits for the mount's buffered changes.
- **Cost:** These requests wait for the mount's upload. Not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_interface_order.py::test_later_request_reads_the_change_through_the_mount`
