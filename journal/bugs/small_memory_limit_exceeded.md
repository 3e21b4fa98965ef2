# `--memory-limit 64MiB` is accepted and not kept

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Eight clients took such a member to about 75 MiB.
- **Cause:** Up to 128 MiB, the budgets leave nothing for the program itself.
- **Fix:** Below 128 MiB, the budgets for blobs leave 52 MiB, and fewer idle buffers are kept. The same load peaks at about 55 MiB.
- **Cost:** At 64 MiB those budgets are 12 MiB instead of 38 MiB, so large inserts are slower. A mount at that limit was not measured.
- **Test:** `tests/system/regressions/server/test_request_memory.py::test_smallest_memory_limit_is_kept`
