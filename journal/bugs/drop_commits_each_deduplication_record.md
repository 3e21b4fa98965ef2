# `DROP PARTITION` and `TRUNCATE` wait for one commit per deduplication record of a batch, or of a loaded table

Severity: hang. Status: fixed.

- **Found by:** a model-run [comparison with ClickHouse's source](../asynchronous-inserts.md). It was reproduced by a replay of the file calls, not with `clickhouse-server`.
- **Symptom:** The drop of one part with 450 asynchronous inserts took 64 s of simulated time, while it held the log that the table's inserts need.
  After a load of the table, every record in the window cost a commit, also with synchronous inserts.
- **Cause:** Only the statement's last removal record must be durable. The mount recognized it by its part's name, which a batch repeats,
  and knew only the records that were written since the load.
- **Fix:** It recognizes the record by its block ID, and takes each partition's newest block from the logs at a load.
- **Cost:** The mount's journal has another layout.
- **Test:** `AsynchronousInsertTest.DropOfABatchWaitsOnlyForItsLastRemovalRecord`,
  `AsynchronousInsertTest.DropAfterATableLoadWaitsOnlyForItsLastRemovalRecord`
