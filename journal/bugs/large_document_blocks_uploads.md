# During a slow upload, a transaction of several megabytes fails, and blocks other uploads for 30 s

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of the fixes of the mount and the gateway.
- **Symptom:** With `--memory-limit=2GiB` and one slow uploader, a transaction of 4 MB (10 MB without a mount) gets 503
  after 30 s. An insert of 3 MiB into another table waits behind it for 29 s. Release 91f9ec8 passes the test.
- **Cause:** [The budget for parsed documents](parsed_documents_exceed_memory_limit.md), `ClientBudget::documents`, is
  never used. `RequestBody::get_memory_budget()` takes 24 times the body's size from `large_bodies` instead, of which a
  slow upload keeps a part. Later uploads queue behind that request.
- **Fix:** A document takes its memory from that budget.
- **Cost:** A document that exceeds the budget delays other documents above 16 KiB until it is parsed. At first it did so
  [until its commit](large_transactions_are_serialized.md). Not measured.
- **Test:**
  `tests/system/regressions/server/test_document_beside_slow_upload.py::test_large_transaction_commits_during_a_slow_upload`
