# Large transactions and batch deletes that await their commit take a member above a small `--memory-limit`

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** With a limit of 256 MiB and the emulator's `s3` latency, 8 concurrent transactions of 100,000 drops took a member to 624 MiB,
  and 64 DeleteObjects of 1,000 keys to over 500 MiB. Release 91f9ec8 has the bug too.
- **Cause:** No budget counts a request after it is parsed. A transaction also kept its JSON tree until its commit, and
  `MemberBackend::delete_objects` starts one commit per key.
- **Fix:** Partial. The tree is freed before the commit, which lowered the first peak to 385 MiB.
- **Still open:** The operations that wait have no budget. Keeping the document's memory until the commit
  [made valid transactions fail](large_transactions_are_serialized.md).
- **Cost:** None.
- **Test:** `tests/system/regressions/server/test_request_memory.py::test_waiting_transactions_stay_within_the_limit`
