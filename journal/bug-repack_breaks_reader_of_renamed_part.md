# A download breaks if its part is renamed and then repacked

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** The connection broke 3 MiB before the end.
- **Cause:** `find_relocated_ref` searches only the name that was opened.
- **Fix:** not attempted. Search all refs by content hash.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_blob_lifetimes.py::test_download_survives_the_rename_and_repacking_of_its_part`
