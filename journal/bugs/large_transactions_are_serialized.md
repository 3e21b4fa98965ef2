# Concurrent transactions with thousands of operations delay each other, and can get 503 without a fault

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of [the fix of the document budget](large_document_blocks_uploads.md).
- **Symptom:** A member has a mount, `--memory-limit=2GiB` and the emulator's `s3` latency. Each client sends one transaction
  of 3,000 drops (320 KB) for its own table. With 64 clients, the slowest takes 11.5 s, against 1 s before that budget.
  With 256 clients, 96 get 503 after 30 s. Release 91f9ec8 passes the test in 4 s, and the commit before that fix in 14 s.
- **Cause:** By reading: `RequestBody` holds 24 times the body's size of `ClientBudget::documents` until the request ends.
  That includes the commit, so few transactions reach the commit queue together, and the others wait for `kMemoryTimeout`.
- **Fix:** A JSON request or a DeleteObjects releases that memory once its body is parsed.
- **Cost:** As in release 91f9ec8, no budget counts [the parsed operations that wait for their commit](waiting_documents_exceed_memory_limit.md).
- **Test:** `tests/system/regressions/server/test_concurrent_large_transactions.py`
