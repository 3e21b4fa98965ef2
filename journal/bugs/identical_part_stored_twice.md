# An identical part whose files are all under 64 KiB can be stored again

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** It is stored twice after a few generations or, if the part is under 64 KiB, on another member.
- **Cause:** Whole parts are found only in a writer's memory.
- **Fix:** not attempted in code. It needs the hashes of parts in the pool index. That is a change of the
  index's format: a leader of an older version would not remove those records, and a stale one lets a writer
  reuse a blob that is being deleted. For parts under 64 KiB, a round would also have to read every manifest,
  which it now avoids.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/maintenance/test_blob_lifetimes.py::test_identical_part_of_small_files_is_stored_once`
