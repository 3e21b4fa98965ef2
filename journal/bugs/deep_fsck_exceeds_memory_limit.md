# `fsck --deep` on a member exceeds a small `--memory-limit`

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** The peak was 187 to 214 MiB with a limit of 128 MiB.
- **Cause:** Its reads have a fixed budget of 256 MiB, outside the member's budgets.
- **Fix:** On a member that budget is at most a sixteenth of the limit. It also bounds the chunks that
  `repair` examines.
- **Cost:** Fewer concurrent reads with a limit under 4 GiB. The effect on the duration was not measured.
- **Test:** `tests/system/regressions/maintenance/test_blob_lifetimes.py::test_deep_check_stays_within_the_memory_limit`
