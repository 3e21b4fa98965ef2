# A download breaks if its part is renamed and then repacked

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** The connection broke 3 MiB before the end.
- **Cause:** `find_relocated_ref` searches only the name that was opened.
- **Fix:** If the opened name no longer has the content, the reader searches the member's tables and snapshots
  for a later manifest with its content hash.
- **Cost:** One scan of the member's refs for a read that misses a blob of a renamed or dropped part. Not
  measured.
- **Test:**
  `tests/system/regressions/maintenance/test_blob_lifetimes.py::test_download_survives_the_rename_and_repacking_of_its_part`
