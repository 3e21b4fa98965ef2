# A failback revokes the second writer of a table if the first has merged its parts

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of promotion and replication.
- **Symptom:** Two members write a table, and the first merges all parts. After a promotion of the second and a
  failback, the second cannot write the table.
- **Cause:** [The fix for second writers](failback_revokes_second_writer.md) records a table in
  `Handover::shared_tables` only if the new writer has an own part in it at the promotion.
- **Fix:** The catalog lists a table's writers, whatever parts they have, and records at a move whether the new writer already was one.
- **Test:**
  `tests/system/regressions/replication/test_failback_of_merged_table.py`
