# A resumed download from the gateway joins two versions

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `If-Range` with an old ETag got 206 and bytes of the new version.
- **Cause:** `select_range` did not read that header.
- **Fix:** Any `If-Range` other than the current ETag selects the whole object.
- **Cost:** None expected; not measured.
- **Test:**
  `tests/system/regressions/gateway/test_gateway_requests.py::test_if_range_of_another_version_gets_the_whole_object`
