# Repacking stores a shared chunk once per writer

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** A file of 4 MiB that four writers shared took 16 MiB.
- **Cause:** Each origin repacks its own parts, without deduplication.
- **Fix:** A member asks the pool index which chunks several manifests use, and gives each a blob of its own.
  It first looks for such a blob on the other writers and in the index. Members that extract a chunk
  concurrently write the same key, unless the generation changes between them.
- **Cost:** An index lookup for each chunk of at least 64 KiB in a sparse blob that has outside users, and a
  deduplication lookup for each shared one. Not measured.
- **Test:**
  `tests/system/regressions/maintenance/test_blob_lifetimes.py::test_chunk_of_several_writers_is_stored_once_after_repacking`
