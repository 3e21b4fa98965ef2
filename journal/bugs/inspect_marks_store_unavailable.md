# The read-only token can make a healthy store "unavailable"

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `GET /v1/objects` with a key of 2,000 bytes got 503, and repetitions raised
  `store_unavailable`.
- **Cause:** The store's 400 counted as its failure.
- **Fix:** `inspect_object` refuses a key with a length or character that no pool object has.
- **Cost:** None expected; not measured.
- **Test:**
  `tests/system/regressions/server/test_api_requests.py::test_malformed_object_key_does_not_reach_the_store`
