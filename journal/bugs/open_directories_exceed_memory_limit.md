# Many open streams of a large directory exceed `--memory-limit`

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** Many open streams of a large directory exceed `--memory-limit`.
- **Cause:** Each stream copies the whole listing.
- **Fix:** Streams that have seen the same entries share one listing. Further listings of one directory have half of the mount's
  share of the limit as their budget.
- **Cost:** Beyond it, the first `readdir` of a changed directory that other streams have open fails with `ENOMEM`. Time was not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_cached_inodes.py::test_open_directories_stay_within_the_memory_limit`
