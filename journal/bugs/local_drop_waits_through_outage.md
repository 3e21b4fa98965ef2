# `DROP TABLE ... SYNC` in a local database waits through an outage if the table's parts are in the pool

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run audit of [the recorded limits](../recorded-limits.md).
- **Symptom:** The statement began in the outage, and had no reply after 20 s. Seed 612246 of the generated SQL had that
  symptom.
- **Cause:** The definition is on the local disk, so the statement makes no call to the mount. It waits for a background
  task that removes the table's files, and each removal waits for its commit.
- **Fix:** While such a commit is overdue, the agent cancels each overdue `DROP TABLE` that has no waiting call of its
  own. The table stays dropped, and its files are removed after the outage.
- **Cost:** A `DROP TABLE` that waits for a lock meanwhile is cancelled too.
- **Test:** `tests/system/regressions/clickhouse_disk/test_outage_waits.py::test_drop_in_a_local_database_gets_a_reply_in_an_outage`
