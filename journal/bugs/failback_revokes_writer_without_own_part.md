# A failback revokes the second writer of a table if the first has merged its parts

Severity: other. Status: open.

- **Found by:** an independent, model-run test of promotion and replication.
- **Symptom:** Two members write a table, and the first merges all parts. After a promotion of the second and a
  failback, the second cannot write the table.
- **Cause:** [The fix for second writers](failback_revokes_second_writer.md) records a table in
  `Handover::shared_tables` only if the new writer has an own part in it at the promotion.
- **Fix:** None. Recording every table that the new writer has ever written was considered. A version vector does not tell a
  merged part from a dropped or renamed table, so a failback could then give a ClickHouse table two writers.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/test_failback_of_merged_table.py::test_second_writer_keeps_write_access_after_its_parts_are_merged`
