# A promotion stops a Kafka pipeline

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's clients.
- **Symptom:** After a promotion or failover, no server stored the topic's messages.
- **Cause:** A `Kafka` table was local, so it and its views stayed with the old writer, whose targets had become read-only.
- **Fix:** The table is [pooled](../sql-endpoint.md#kafka), and moves with its views and their targets.
- **Cost:** Its name has one writer, and a spare needs its named collections.
- **Test:** `tests/system/test_clickhouse_kafka.py::test_pipeline_moves_with_its_target`
