# A followed member's file in the root hides an own file or table

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A followed member's file in the root hides an own file or table.
- **Cause:** The first ref of a path was kept.
- **Fix:** Another member's private ref yields to every other node.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_root_entries.py::test_followed_root_file_does_not_hide_own_data`
