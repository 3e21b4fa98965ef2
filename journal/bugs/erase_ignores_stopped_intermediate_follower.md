# `gc --erase` succeeds although a stopped member in a chain of followers has missed the drop

Severity: security. Status: fixed.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** The dropped part stayed in the bucket.
- **Cause:** Every running member's ref counted as current, although the drop could not reach it.
- **Fix:** A ref is outdated if a stopped member lies between its holder and a source that has dropped it. The
  error names that member.
- **Cost:** One walk of the follow graph per table. Not measured.
- **Test:**
  `tests/system/regressions/maintenance/test_erasure_copies.py::test_erasure_names_a_stopped_member_between_writer_and_follower`
