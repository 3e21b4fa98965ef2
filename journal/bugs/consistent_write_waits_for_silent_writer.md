# After a writer's power loss, `INSERT ... SELECT` through the SQL endpoint waits for 21 s although the spare is ready

Severity: other. Status: fixed.

- **Found by:** a model-run [measurement at the mission's load](../time-budget.md), in which a table was writable after 7 s, and its inserts waited for about 30.
- **Symptom:** With a paused writer on one machine, the spare was ready after 1.8 s, and the statement returned after 22.8 s.
- **Cause:** The endpoint asks the last known writer for an admission. That of a consistent statement may take 21 s, and a lost machine does not close the connection.
  The first guess, a wait for the old writer's lease, was wrong.
- **Fix:** While such an admission is pending, the endpoint asks for that member's status every second. Without an answer, it reads the catalog and tries again. The large run was not repeated.
- **Cost:** One status request a second for each statement that waits longer than a second.
- **Test:** `tests/system/test_sql_endpoint_faults.py::test_consistent_write_does_not_wait_for_a_silent_old_writer`
