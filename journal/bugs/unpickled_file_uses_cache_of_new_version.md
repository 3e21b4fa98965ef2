# An unpickled fsspec file ends early, or reads new content, after its part is replaced

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** If the new version ends before the file's offset, `read()` returns no bytes and raises nothing. With
  `cache_type="all"`, it returns the new version's bytes.
- **Cause:** `BlobpoolFile.__reduce__()` restores `version` and `size` only after fsspec has opened the path again, so the
  cache has the new version's size or content.
- **Fix:** The version is an argument of the constructor, which fsspec passes again. The override of `__reduce__()` is
  deleted.
- **Cost:** None. Unpickling saves a request.
- **Test:** `tests/system/regressions/python_client/test_pickled_file_cache.py::test_unpickled_file_reads_its_version_or_raises`
