# One 70 KB request with a wrong signature takes a gigabyte

Severity: security. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A peak of 1.4 GiB for a 50 KB field that `SignedHeaders` named 10,000 times.
- **Cause:** The canonical request had the value once for each occurrence.
- **Fix:** A repeated name is 400.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/server/test_request_memory.py::test_repeated_signed_header_is_refused`
