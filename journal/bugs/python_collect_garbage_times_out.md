# `collect_garbage()` fails on a healthy pool with default settings

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `OutcomeUnknownError` after 240 s.
- **Cause:** The socket timeout was shorter than the wait for a generation.
- **Fix:** Collection and repair have no read timeout, and sockets use TCP keepalive.
- **Cost:** Those calls notice a lost machine only after the system's keepalive time, and wait for a paused
  member.
- **Test:**
  `tests/system/regressions/python_client/test_client_arguments.py::test_collection_can_outlast_the_request_timeout`
