# Repacking shared chunks exceeds `--memory-limit`

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** With a limit of 128 MiB and uploads at 10 MB/s, the peak was 270 to 330 MiB.
- **Cause:** `extract_chunk` took no memory permit, and returned before its PUT had ended.
- **Fix:** It takes upload memory, and waits for the PUT. The same case peaked at 46 MiB in one run.
- **Cost:** A part's shared chunks are copied one after another. Not measured.
- **Test:**
  `tests/system/regressions/gateway/test_upload_completion.py::test_repacking_of_shared_chunks_stays_within_the_memory_limit`
