# A few requests with a wrong signature block the API for seconds

Severity: security. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Twenty requests with 25,000 signed fields delayed `/healthz` by about 25 s.
- **Cause:** The signature check took time in proportion to names times fields.
- **Fix:** A header has at most 1,200 fields, and the check looks them up in a map.
- **Cost:** None expected; not measured.
- **Test:**
  `tests/system/regressions/server/test_request_memory.py::test_many_signed_headers_are_refused_before_the_signature_is_computed`
