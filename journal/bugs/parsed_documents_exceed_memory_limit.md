# Large JSON or XML bodies of authenticated clients take a member above `--memory-limit`

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Eight transactions of 16 MB took a member with a limit of 256 MiB to 1.4 GiB. A read-only
  gateway key can do the same with XML.
- **Cause:** Each network thread builds a tree of over 20 times the body, which no budget counts.
- **Fix:** A JSON or XML body above 16 KiB reserves 24 times its size, and waits in the spool meanwhile. One that exceeds the budget runs alone.
  A body with more values or tags than any valid request is refused before a tree is built. The peak fell from 1,619 to 67 MiB for
  that case, from 483 to 168 MiB for eight transactions of 100,000 operations that are parsed and refused, and from 654 to at most 126 MiB for XML.
- **Cost:** The budget is a quarter of the former one for replies. Large transactions and batch deletes are parsed with less concurrency, and a chunked document always passes through the spool.
  While the spool fails, documents are not bounded: a first version let one stalled client block all others then.
- **Test:** `tests/system/regressions/server/test_request_memory.py::test_parsed_documents_stay_within_the_limit`
