# An open fsspec file joins two versions after pickling

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A file is pickled, as for another process, and its part is replaced. The unpickled file continues at the same offset in the new content.
- **Cause:** fsspec's `__reduce__` opens the path again, and `BlobpoolFile` then fetches the current version.
- **Fix:** The pickle holds the version, so the copy reads it or fails with `ConflictError`.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/python_client/test_client_silent_results.py::test_open_file_reads_one_version`
