# After `fork`, the Python client returns another file's bytes

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Workers of `multiprocessing` read each other's replies, acknowledgements included.
- **Cause:** They shared the parent's idle sockets.
- **Fix:** The transport has one connection pool for each process id.
- **Cost:** One `getpid` for each request.
- **Test:** `tests/system/regressions/python_client/test_client_reads.py::test_forked_processes_read_their_own_replies`
