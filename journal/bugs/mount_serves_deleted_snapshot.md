# The mount serves a deleted snapshot under its replacement's name

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** The mount serves a deleted snapshot under its replacement's name.
- **Cause:** A listing was reused for at least 1 s.
- **Fix:** Each lookup, open and listing compares a counter of changes to snapshots.
- **Cost:** A thread switch per such call; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_current_tree.py::test_recreated_snapshot_is_current`
