# An S3 append destroys the object's earlier bytes

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A PUT with `WriteOffsetBytes` got 200, and replaced the object.
- **Cause:** The gateway ignored `x-amz-write-offset-bytes`.
- **Fix:** That header gets 501, as do `x-amz-rename-source`, a retention date and an encrypted copy source.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/gateway/test_gateway_requests.py::test_append_is_refused`
