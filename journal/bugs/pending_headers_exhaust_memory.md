# Each connection without a token can hold 4 MiB of header

Severity: security. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** 300 connections with 60,000 empty fields each took over 1.1 GiB.
- **Cause:** The number of fields had no limit, and nothing counted a complete header.
- **Fix:** A header has at most 1,200 fields, which count by their memory. Complete large headers share 16 MiB
  for each listener, and `/_peer` refuses them.
- **Cost:** Above that budget, a request with a large header gets 503.
- **Test:**
  `tests/system/regressions/server/test_request_memory.py::test_large_header_without_token_is_refused_before_its_body`
