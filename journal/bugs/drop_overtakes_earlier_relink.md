# A later drop overtakes a relink of the same part

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Both succeeded, and the part stayed.
- **Cause:** A relink waited for its proof before it entered the commit queue, which alone ordered requests.
- **Fix:** `CommitOrder` holds a commit until the earlier ones that name one of its parts have entered the
  queue.
- **Cost:** Such a commit waits for the relink's proof. Not measured.
- **Test:** `tests/system/regressions/server/test_api_requests.py::test_drop_follows_an_earlier_relink_of_its_part`
