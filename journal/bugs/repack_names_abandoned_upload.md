# Repacking loses parts if the PUT of a shared chunk fails

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** After 30 s of throttled blob PUTs, or one 403, three or four of five parts were `corrupt`, and
  the collector had deleted their old copy.
- **Cause:** For a [parallel commit](../parallel-commit.md), `upload_pack` returned before its PUT had ended.
  Only the first part's pin kept that upload alive. The other parts reused the location after it was
  abandoned.
- **Fix:** Parallel commits are removed, with retractions: `upload_pack` returns once the pack is stored. The
  verdict on a stored head with required blobs remains, and the fixture `format_v2_parallel_commit` has three
  such heads.
- **Cost:** An insert that is too large for its head to carry waits for its last PUT and then for its head
  write, instead of both at once. Not measured.
- **Test:**
  `tests/system/regressions/gateway/test_upload_completion.py::test_repacked_parts_stay_readable_if_the_put_of_their_shared_chunk_fails`
