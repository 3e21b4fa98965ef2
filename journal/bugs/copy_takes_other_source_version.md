# CopyObject copies a version that fails its `CopySourceIfMatch`

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** While a part alternated between A and B, a copy had B's bytes under A's ETag.
- **Cause:** The gateway compared the version that was current after the read, not the one that was read.
- **Fix:** `PartWriter::append_stored_version` checks the content hash of the ref that it reads.
- **Cost:** None expected; not measured.
- **Test:**
  `tests/system/regressions/gateway/test_gateway_requests.py::test_copy_takes_only_the_version_that_its_condition_selects`
