# One request without a token exhausts a member's memory

Severity: security. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Chunks of one byte with 4 KB extensions kept all their bytes resident.
- **Cause:** Each decoded piece had the capacity of its input, and consumers retained every piece.
- **Fix:** The reader shrinks such a piece, and `ByteChain` joins its segments when they average under 512
  bytes.
- **Cost:** A copy of chains with many small segments. Not measured.
- **Test:** `tests/system/regressions/server/test_request_memory.py::test_chunk_extensions_are_not_retained`
