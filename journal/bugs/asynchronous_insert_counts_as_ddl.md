# The flush of an asynchronous insert counts as a statement that can wait for a merge

Severity: other. Status: fixed.

- **Found by:** an independent, model-run comparison with ClickHouse's source. It was not reproduced with
  `clickhouse-server`.
- **Symptom:** In an outage, ordinary inserts make the agent fail merges and mutations. After a failed mutation
  statement, continuous inserts make the next one fail with `EAGAIN`.
- **Cause:** `clickhouse-server` lists each flush in `system.processes` with the kind `AsyncInsertFlush`. The embedded
  build inserts synchronously.
- **Fix:** Each test for the kind `Insert` accepts that kind too.
- **Cost:** None.
- **Test:** `ReleasePlanTest.OverdueAsynchronousInsertFailsNoMerge`,
  `tests/system/regressions/clickhouse_disk/test_standalone_server.py::test_asynchronous_insert_does_not_block_the_mutation_after_a_failed_one`
