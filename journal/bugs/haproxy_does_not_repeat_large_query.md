# HAProxy does not repeat a large query whose reader is lost

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the promotions.
- **Symptom:** 502 for a query of 19 KB.
- **Cause:** A retry needs the whole request in one buffer, which had 16 KiB.
- **Fix:** `tune.bufsize` is 320 KiB.
- **Cost:** Each active connection has larger buffers.
- **Test:** `tests/system/regressions/server/test_member_service.py::test_haproxy_repeats_a_large_query`
