# After a failed write of a deduplication log, `clickhouse-server` would fail every insert into its table

Severity: other. Status: fixed.

- **Found by:** an independent, model-run comparison with ClickHouse's source. It was not reproduced with
  `clickhouse-server`.
- **Symptom:** Inserts fail with "Cannot write to canceled buffer" until the table is loaded again ([ClickHouse's pull
  request 118350](https://github.com/ClickHouse/ClickHouse/pull/118350)).
- **Cause:** ClickHouse keeps the log's buffer, which an error cancels. Only a write that a handover had refused put the
  table in doubt, and not one that failed for another reason, such as a full state disk. The file's `fsync` also kept
  returning the error after the reload.
- **Fix:** Every failed write of that log puts its pooled table in doubt, and is not recorded in the file.
- **Cost:** One reload. Not measured.
- **Test:** `TablesInDoubtTest.FailedWriteOfADeduplicationLogRequiresAReload`
