# Many open streams of a large directory exceed `--memory-limit`

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** Many open streams of a large directory exceed `--memory-limit`.
- **Cause:** Each stream copies the whole listing.
- **Fix:** not attempted. Proposed: share equal listings, within a budget.
- **Test:** `tests/system/regressions/test_mount_cached_inodes.py::test_open_directories_stay_within_the_memory_limit`
