# A repeated conditional Complete gets 412 from its own first attempt

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A client timed out in a stall, and its retry got 412 for the object that it had created.
- **Cause:** Only a finished completion was remembered.
- **Fix:** The upload's id is the idempotency key of its commit. An Abort gets 503 while a completion runs.
- **Cost:** One idempotency record for each multipart object.
- **Test:**
  `tests/system/regressions/gateway/test_gateway_requests.py::test_conditional_completion_can_be_repeated_while_it_runs`
