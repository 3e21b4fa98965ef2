# `promote` returns before the new writer's mount has a large table

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** `promote` returns before the new writer's mount has a large table.
- **Cause:** A stale feed returned an empty batch.
- **Fix:** The recovery waits for a current feed.
- **Cost:** `promote` includes that load; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_current_tree.py::test_promotion_returns_once_the_mount_has_the_table`
