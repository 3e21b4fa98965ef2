# An open file behind `blockcache` joins two versions

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** After a replacement, a read returned the first block of the old content and the rest of the
  new.
- **Cause:** fsspec's block cache and `cat_ranges` open the path again for each range.
- **Fix:** The open file makes that cache fetch through its own ETag, and `cat_ranges` opens each path once.
- **Cost:** It depends on two attributes of fsspec's `MMapCache`.
- **Test:** `tests/system/regressions/python_client/test_client_reads.py::test_block_cache_reads_one_version`
