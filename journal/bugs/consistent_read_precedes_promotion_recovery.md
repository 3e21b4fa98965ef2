# A consistent read during a failover lacks the old writer's last acknowledged insert

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run [history of the SQL endpoint](../../tests/system/endpoint_history/README.md), once in about 44,000 consistent reads. That pool had 10,000 parts.
- **Symptom:** The writer was killed 40 ms after it had acknowledged an `INSERT`. A reader's `blobpool_sync` waited for the failover and succeeded, and the next query lacked the row. It appeared a second later.
- **Cause:** An acknowledged part is still `tmp_insert_*` in the pool. The new writer renames it in its recovery, which follows the completion of the move in the catalog.
  In between, it answered a reader's request for its position.
- **Fix:** It answers that request only while no such recovery is pending.
- **Test:** `WriterSynchronizationTest.AwaitsTheNewWritersRecoveryOfItsTables`
