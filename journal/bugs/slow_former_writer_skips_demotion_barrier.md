# A former writer whose ClickHouse is slow, or has just started, acknowledges the DROP PARTITION of a partition that only the new writer has

Severity: lost data. Status: fixed.

- **Found by:** an intermittent failure of the test of [the demotion barrier](former_writer_acknowledges_drop_partition.md).
- **Symptom:** The new writer accepted an insert before the old one had made its table read-only. The old one then acknowledged the drop, and the rows stayed.
- **Cause:** The old member reported no pending demotion while its engine's state was `starting` or `unreachable`. Those states also hold for 100 ms after
  ClickHouse's first answer, and while a probe takes over 2 s. Unknown was taken for down.
- **Fix:** The engine counts as down only if a probe that began after the handover has failed, or after 10 s without an answer, when a failover begins too.
- **Cost:** A promotion from a member whose ClickHouse has ended waits for one probe, up to 250 ms. If ClickHouse is paused, it waits for the rest of those 10 s.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_handover_statement_errors.py::test_former_writer_refuses_drop_partition_once_the_new_writer_has_inserted`
