# A PUT with `Transfer-Encoding: identity` empties the object

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** 200, and an empty object. `gzip, chunked` stored undecoded bytes.
- **Cause:** Beast assumes that such a request has no body.
- **Fix:** Every listener answers 400 to any coding but `chunked`.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/gateway/test_gateway_requests.py::test_unknown_transfer_encoding_is_refused`
