# After an outage, fsspec's file caches return a truncated file

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A read after a failed download returned a prefix, or zeros with `blockcache`.
- **Cause:** The inherited `get_file` wrote to the final path, and the block cache records blocks before it
  fetches them.
- **Fix:** `get_file` renames a complete temporary file. A failed read removes the blocks that it had
  recorded.
- **Cost:** `get_file` needs write access to the target's directory.
- **Test:** `tests/system/regressions/python_client/test_client_reads.py::test_cache_keeps_nothing_of_a_failed_download`
