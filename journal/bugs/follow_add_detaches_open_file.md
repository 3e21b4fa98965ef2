# After `follow add`, writes to open files are not stored

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** After `follow add`, writes to open files are not stored.
- **Cause:** A commit was confirmed from a stale feed, which later reported it as a foreign change.
- **Fix:** The confirmation waits for a current feed. `fsync` fails after a write to a replaced file.
- **Cost:** Commits wait while refs are loaded; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_current_tree.py::test_open_file_stays_attached_while_a_large_source_is_added`
  It passed on the unfixed programs too, so it does not reliably hit the race. The original reproduction passes with the fix.
