# Until its member has applied the handover, a former writer acknowledges the DROP PARTITION of a partition that only the new writer has

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** The statement succeeded, and the rows stayed on every server.
- **Cause:** The outdated table lacks the partition, so the statement makes no call that the mount could refuse.
- **Fix:** Partial. The demotion first sets `table_readonly` in ClickHouse's memory, so a delayed exchange no longer
  matters. That takes two statements after the member has seen the handover. The mount cannot refuse the rest: under
  `strace`, the statement made no call with a path of the table, and it is acknowledged while the member is stopped. A
  wait of `promote` for those two statements would cover a reachable writer, and was not built. For any other, only a
  kill of ClickHouse before the promotion would, which a paused machine prevents.
- **Cost:** Two more statements for each demoted MergeTree table. Not measured.
- **Test:** `tests/system/regressions/test_demoted_tables.py::test_former_writer_refuses_drop_partition`,
  `tests/system/regressions/test_demoted_tables.py::test_former_writer_with_a_paused_member_refuses_drop_partition`
