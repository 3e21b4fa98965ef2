# `fsck --deep` on a member exceeds a small `--memory-limit`

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** The peak was 187 to 214 MiB with a limit of 128 MiB.
- **Cause:** Its reads have a fixed budget of 256 MiB, outside the member's budgets.
- **Fix:** not attempted. Derive that budget from the limit.
- **Cost:** not measured.
- **Test:** `tests/system/regressions/test_blob_lifetimes.py::test_deep_check_stays_within_the_memory_limit`
