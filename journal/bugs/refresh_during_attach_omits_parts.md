# A follower's table misses the changes that arrive during a user's `ATTACH`

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run history of a follower, with `DETACH` and `ATTACH` of its tables and databases.
- **Symptom:** A table of over 128 parts lacked the rows of two inserts, and showed later ones: a state that the writer never had. No release has that symptom.
  After a missed `DROP PARTITION`, each `SELECT` of a table of any size failed with "No such file or directory" until a later change.
- **Cause:** A refresh skips a table that is being loaded, and succeeds. The agent then removed the parts that the step had covered, and
  [limited each later listing](../clickhouse-followers.md#the-cost-of-a-refresh) of a large table to that refresh's own parts.
- **Fix:** Each refresh reads the mount's count of the view's loads. Once a new load has ended, the agent runs one refresh with a complete listing, at the latest
  after its next audit. Until then it sets no limit, and removes no covered part.
- **Cost:** One more refresh after each load of a table that is written, which the small tables of a disk share. The missed change can be an audit late, and
  readiness does not count that time. A refresh activates several missed parts in no particular order.
- **Test:** `tests/unit/clickhouse/views_test.cc`,
  `tests/system/test_clickhouse_refreshes.py::test_table_gets_the_change_that_arrives_during_a_users_attach`
