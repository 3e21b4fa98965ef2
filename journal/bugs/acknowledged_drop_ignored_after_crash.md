# An acknowledged drop has no effect while a crashed follower's source is unreadable

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** A drop of a part that the follower had listed was 204, and the part returned. Its rename was 404.
- **Cause:** Every write was exempt from the check for lost relinks, because an insert may create a table.
- **Fix:** A drop, rename or precondition that finds a part absent needs the same complete state as a listing. An
  unconditional insert is still accepted; if the source has other content under the name, that becomes a name conflict.
- **Cost:** Those operations fail transiently until the source is readable.
- **Test:** `tests/system/regressions/replication/test_follower_state.py::test_incomplete_follower_refuses_drop_and_rename`
