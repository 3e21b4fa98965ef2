# Large JSON or XML bodies of authenticated clients take a member above `--memory-limit`

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Eight transactions of 16 MB took a member with a limit of 256 MiB to 1.4 GiB. A read-only
  gateway key can do the same with XML.
- **Cause:** Each network thread builds a tree of over 20 times the body, which no budget counts.
- **Fix:** Not attempted. The body and its tree need a budget.
- **Cost:** None yet.
- **Test:** `tests/system/regressions/test_request_memory.py::test_parsed_documents_stay_within_the_limit`
