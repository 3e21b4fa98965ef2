# A tar's sparse map takes unbounded memory

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A map of 33 million empty regions took over 1 GiB.
- **Cause:** libarchive keeps every region before it returns the header.
- **Fix:** The parser gives libarchive at most 2 MiB for one entry's header, and answers 413 above that.
- **Cost:** A file with more than about 100,000 regions must be sent without `--sparse`.
- **Test:** `tests/system/regressions/server/test_request_memory.py::test_sparse_map_is_bounded`
