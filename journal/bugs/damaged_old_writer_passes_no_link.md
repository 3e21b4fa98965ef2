# After a promotion from a member with a damaged log, the new writer keeps another writer's dropped parts

Severity: wrong answer. Status: fixed.

- **Found by:** a model-run review of [an earlier fix](new_writer_keeps_other_writers_dropped_parts.md).
- **Symptom:** As there, if the old writer's log is unreadable during the move.
- **Cause:** An unreadable state was taken for an empty one, which follows no writer.
- **Fix:** The new writer is linked to every writer whose refs it has had. If the pool may have retained replicas, such a link could delete them, so the move
  stays pending, with an error that names `blobpool repair`.
- **Cost:** In that case, the tables have no writer until the repair.
- **Test:** `DamagedOldWriterTest` in `tests/unit/member/catalog_test.cc`
