# HAProxy sends an INSERT to the former writer while the new one's member restarts

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The INSERT failed with a permanent read-only error.
- **Cause:** While no server was ready, the stick table selected the server of the last request.
- **Fix:** A statement waits for a ready server, by retrying a closed port. An absent Unix socket did not
  work: the statement got 503.
- **Cost:** Without a writer, a statement fails after about 60 s. Port 9125 must stay unused.
- **Test:**
  `tests/system/regressions/server/test_member_service.py::test_haproxy_holds_an_insert_while_the_new_writer_restarts`
