# A mutation whose base is absent succeeds, and drops its `replace` parts

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** 200 if the target already had the body's files, and the other `replace` parts were dropped.
- **Cause:** `commit_mutation` took the request for a retry, even with an unused key.
- **Fix:** With a key, only that identifies a retry. Without one, the request must replace its base, and its
  commit fails if it would change anything.
- **Cost:** Repeating a finished mutation with a new key is 404.
- **Test:** `tests/system/regressions/server/test_api_requests.py::test_mutation_of_an_absent_base_has_no_effect`
