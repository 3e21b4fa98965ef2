# `--memory-limit 64MiB` is accepted and not kept

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Eight clients took such a member to about 75 MiB.
- **Cause:** Up to 128 MiB, the budgets leave nothing for the program itself.
- **Fix:** Not attempted. Either the minimum rises, or the smallest budgets shrink.
- **Cost:** None yet.
- **Test:** `tests/system/regressions/test_request_memory.py::test_smallest_memory_limit_is_kept`
