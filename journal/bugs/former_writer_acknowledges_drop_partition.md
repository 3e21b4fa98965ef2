# While its member does not respond, a former writer acknowledges the DROP PARTITION of a partition that only the new writer has

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** The statement succeeded, and the rows stayed on every server.
- **Cause:** The outdated table lacks the partition, so the statement makes no call that the mount could refuse.
- **Fix:** Partial: a former writer that responds now refuses the statement. Its demotion first sets `table_readonly` in
  ClickHouse's memory, and the new writer's tables become writable only once it has confirmed that
  (`wait_for_demotion`). The bug remains if its member is paused, dead or cut off while its ClickHouse runs, if it runs
  an earlier release, or if it does not confirm within 10 s. Waiting for the end of its lease does not help, and the
  mount cannot validate the statement: under `strace`, it made no call with a path of the table, and it is acknowledged
  while the member is stopped, also after the lapse. Only a kill of ClickHouse before the promotion would, which a
  paused machine prevents.
- **Why the rest has no fix:** Only the former writer's machine can stop its ClickHouse, and for a member that is cut
  off, a promotion is indistinguishable from an outage of the store. It would have to kill ClickHouse in every such
  outage, which must need no restart. For a paused or dead member, a kernel timer would have to do so within the 1.5 s
  after which a failover begins, and so also in each slower restart of the member, which ClickHouse must survive. If the
  promotion waited for a confirmation instead, a lost writer could never be replaced.
- **Cost:** Two more statements for each demoted MergeTree table. In a planned promotion, no table is writable before
  those of all tables have run. An automatic failover from a silent member does not wait. Not measured.
- **Test:**
  `tests/system/regressions/clickhouse_promotion/test_handover_statement_errors.py::test_former_writer_refuses_drop_partition_once_the_new_writer_has_inserted`,
  `tests/system/regressions/clickhouse_promotion/test_demoted_tables.py::test_former_writer_refuses_drop_partition`,
  `tests/system/regressions/clickhouse_promotion/test_demoted_tables.py::test_former_writer_with_a_paused_member_refuses_drop_partition`
