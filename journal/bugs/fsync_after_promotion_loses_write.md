# `fsync` succeeds for a write that a promotion has discarded

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** `fsync` succeeds for a write that a promotion has discarded.
- **Cause:** The modified node became followed, and transactions skipped it.
- **Fix:** The node is replaced by the pool's version, and its `fsync` fails with `EROFS`.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_discarded_writes.py::test_fsync_fails_after_a_promotion_has_discarded_the_write`
