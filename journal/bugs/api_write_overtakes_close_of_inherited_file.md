# An API or gateway write discards a file that was closed earlier on the mount, if a child process has inherited it

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A program rewrites and closes a file that a child still has open. Within the next second, an API rename
  or mutation of its part keeps the old content, and a PutObject with `If-Match` of the old ETag succeeds. The closed
  write is then lost without an error. A snapshot has the old content. No child is needed if the request overtakes the kernel's
  asynchronous RELEASE: on a loaded machine, 10 of 1,285 renames directly after a `close` lost the write, and none of 563 after 20 ms.
- **Cause:** `commit_buffered_changes()` only seals a transaction, which detects closes only if another node is dirty.
  `lock_refs()` adds its lock before that, and `flush_closed_handles()` skips a locked file.
- **Fix:** Before a request locks or reads a ref with unflushed writes, the mount looks in `/proc` for the closes that
  the kernel has not reported. If `/proc` hides the writer, only RELEASE reports its close.
- **Cost:** A scan of `fdinfo` for such requests only. Not measured.
- **Test:** `tests/system/regressions/replication/test_inherited_file_order.py::test_api_rename_moves_the_closed_content`
