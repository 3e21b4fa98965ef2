# The mount lacks a part that its member's API has just acknowledged

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** The mount lacks a part that its member's API has just acknowledged.
- **Cause:** Only a background loop applied the feed.
- **Fix:** Lookups, opens and listings apply it first.
- **Cost:** A thread switch per such call, outside ClickHouse's directories; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_current_tree.py::test_mount_has_every_acknowledged_insert`
