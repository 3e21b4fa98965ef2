# Until its demotion ends, a former writer acknowledges the DROP PARTITION of a partition that only the new writer has

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** The statement succeeded, and the rows stayed on every server.
- **Cause:** The outdated table lacks the partition, so the statement makes no call that the mount could refuse.
- **Fix:** Not attempted. `promote` should wait for a reachable old writer's demotion.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_demoted_tables.py::test_former_writer_refuses_drop_partition`
