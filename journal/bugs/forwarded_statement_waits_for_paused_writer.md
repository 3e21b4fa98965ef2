# A statement that the SQL endpoint has forwarded waits for as long as its writer is paused

Severity: hang. Status: fixed.

- **Found by:** a model's review of the endpoint against its targets.
- **Symptom:** The client got no reply, even after the failover, if the writer's machine stopped without closing its connections.
- **Cause:** A statement can run for any time, so its request had no deadline.
- **Fix:** The member probes each peer or ClickHouse that has one of its statements, and aborts those requests after ten failed probes in 10 s. A query is then sent to another server.
- **Cost:** One request a second for each server with a statement that is older than 250 ms.
- **Test:** `tests/system/test_sql_endpoint_faults.py::test_writers_loss_fails_only_the_statements_sent_to_it`
