# `DROP TABLE ... SYNC` in a local database waits through an outage if the table's parts are in the pool

Severity: hang. Status: open.

- **Found by:** an independent, model-run audit of [the recorded limits](recorded-limits.md).
- **Symptom:** The statement began in the outage, and had no reply after 20 s. Seed 612246 of the generated SQL had that
  symptom.
- **Cause:** Not examined. The definition is on the local disk, so the mount probably sees no call before the removal of
  the parts.
- **Fix:** Not attempted.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_outage_waits.py::test_drop_in_a_local_database_gets_a_reply_in_an_outage`
