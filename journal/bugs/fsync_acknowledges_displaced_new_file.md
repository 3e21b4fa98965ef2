# `fsync` succeeds for a new file that a write of the same path by another interface or a new writer has discarded

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A program creates a file on the mount and writes it. The member is paused and replaced, and the new writer
  creates the same path. On the former writer, `fsync` and all later writes succeed, and no member has the bytes. A
  PutObject on the same member has the same effect. For a file that was committed before, `fsync` fails.
- **Cause:** `FeedApplier::add_node()` removes a node without a ref through `Tree::remove_node()`, without
  `supersede_files()`. `FileWriter::sync_node()` succeeds for an unlinked file without a `write_error`.
- **Fix:** The displaced file is superseded like a committed one, so its `fsync` fails with `ESTALE` or `EROFS`.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/filesystem/test_mount_displaced_entries.py::test_fsync_of_new_file_fails_after_new_writer_has_created_its_path`,
  `tests/system/regressions/filesystem/test_mount_displaced_entries.py::test_fsync_of_new_file_fails_after_put_has_replaced_it`
