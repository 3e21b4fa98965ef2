# `min_position` is accepted and ignored on several routes

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** A lagging follower called a replica writable, and acknowledged a drop without effect.
- **Cause:** Every route accepted the parameter, and only four read it.
- **Fix:** A table's `access` waits for it too. Any other route answers 400.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/server/test_api_requests.py::test_min_position_is_awaited_or_refused`
