# `gc --erase` succeeds while repacking's copy of a dropped part is in the bucket

Severity: security. Status: fixed.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** 23 of the part's 60 files remained until later rounds.
- **Cause:** The erasure selected its blobs at its first round, while a pass that had begun before the drop
  was still uploading.
- **Fix:** It waits for the passes in progress before that round.
- **Cost:** An erasure takes longer by the remainder of those passes. Not measured.
- **Test:**
  `tests/system/regressions/maintenance/test_erasure_copies.py::test_erasure_deletes_the_copy_of_a_repacking_pass_in_progress`

Without the fix, the result depends on where the copy ends within a generation. The test failed in 2 of 2 such runs.
