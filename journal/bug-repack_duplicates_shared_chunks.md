# Repacking stores a shared chunk once per writer

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** A file of 4 MiB that four writers shared took 16 MiB.
- **Cause:** Each origin repacks its own parts, without deduplication.
- **Fix:** not attempted. Exchange the locations of extracted chunks between origins.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_blob_lifetimes.py::test_chunk_of_several_writers_is_stored_once_after_repacking`
