# A consistent read fails for the first table of a member that has just registered

Severity: other. Status: fixed.

- **Found by:** two system tests of the SQL endpoint, in CI.
- **Symptom:** `UNKNOWN_DATABASE` for up to 3 s after the writer's first start, although the `INSERT` was acknowledged.
- **Cause:** The reader asked only the writers of its tables, and the sources to which it was connected.
- **Fix:** It [reads the pool's state and the other sources' heads](../sql-endpoint.md#read-your-writes).
- **Cost:** A GET for each round while a rule can gain a source, or a source is not connected.
- **Test:** `WriterSynchronizationTest.ShowsTheFirstTableOfAMemberThatHasJustRegistered`
