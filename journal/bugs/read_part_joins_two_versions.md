# `read_part` returns files of two versions

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Files of A and B, while a part changed from A to B and back.
- **Cause:** It compared the content hash only before and after its reads.
- **Fix:** Each read sends `If-Match` with the listed content hash.
- **Cost:** None expected; not measured.
- **Test:**
  `tests/system/regressions/python_client/test_client_reads.py::test_read_part_notices_a_replacement_that_is_reverted`
