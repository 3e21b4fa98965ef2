# A followed table becomes writable when its source changes

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** After its rule changed from the writer to a relay, a reader accepted gateway writes, and was ready for
  writes.
- **Cause:** A table was a replica only once a current source had delivered a new version of it.
- **Fix:** If another member writes the table, the access check also asks whether a matching source has had it.
  Recording every relay in the summary was rejected: one unreadable relay would then block all tables of a diamond.
- **Cost:** At most one summary load for each source and mount, and the sources' table names in memory. Not measured.
- **Test:** `tests/system/regressions/replication/test_follower_state.py::test_replica_stays_read_only_after_source_change`
