# In an outage, a waiting `DROP` blocks the queries of other databases

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run review of the mount against the kernel's documentation.
- **Symptom:** While `DROP DATABASE a` waited for the store, `DROP TABLE b.old` got no error, and no query of `b` a reply.
  The reload of a followed table blocked its database in the same way.
- **Cause:** Linux holds one mutex of the mount during each rename between two directories. The second rename waited for
  it in the kernel, with the mutex of its database.
- **Fix:** The first rename [waits in a lookup instead](../suspended-renames.md).
- **Cost:** A journal record for each of an engine's renames of a file between two directories.
- **Test:** `tests/system/regressions/clickhouse_disk/test_waiting_renames.py`
