# A busy second writer delays the failover of shared tables

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** Two writers share 100 tables, and the second merges 50 parts a second. With `s3` latency, the failover
  from the first took 12 to 23 s, against 2.1 s in release 91f9ec8.
- **Cause:** The [check for relayed drops](promotion_relays_drop_to_third_writer.md) reloaded several namespaces for
  each table that had changed since its first load.
- **Fix:** It loads each member's follow rules once, and reloads a member once for all tables.
- **Cost:** On a loaded machine, that failover takes 2.3 and 2.4 s with 32 and 31 GETs, against 11.9 s with 566 in one
  run before.
- **Since then:** A promotion reads no third member.
- **Test:** `tests/system/regressions/replication/test_promotion_with_third_members.py::test_promotion_does_not_read_the_other_writer_of_its_tables`
