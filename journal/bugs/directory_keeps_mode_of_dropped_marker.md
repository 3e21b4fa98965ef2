# On the mount, a directory keeps the mode of its dropped marker

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A writer removes a directory with an explicit mode, and creates it again with a file, in one transaction.
  A follower's mount keeps showing the old mode.
- **Cause:** `FeedApplier::remove_node()` clears `has_explicit_metadata` of a plain directory, but not `metadata.mode`.
- **Fix:** It restores the default mode.
- **Cost:** None.
- **Test:** `tests/system/regressions/filesystem/test_mount_displaced_entries.py::test_directory_has_default_mode_after_drop_of_its_marker`
