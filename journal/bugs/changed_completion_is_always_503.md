# A CompleteMultipartUpload with other parts gets 503 indefinitely after one with an unknown outcome

Severity: other. Status: fixed.

- **Found by:** a model-run review of the gateway.
- **Symptom:** A Complete gets 503 in an outage, and takes effect later. The client uploads a part again with other
  bytes. Its next Complete gets `SlowDown`, which no repetition can change.
- **Cause:** The upload's ID is the commit's idempotency key. The gateway took that key's `conflict` for an overtaken
  write.
- **Fix:** It answers `InvalidPart` if the key has a commit.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/gateway/test_gateway_repeated_completion.py::test_completion_with_other_parts_after_an_unknown_outcome_is_invalid`
