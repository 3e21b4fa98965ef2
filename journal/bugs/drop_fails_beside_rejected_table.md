# A committed `DROP TABLE` fails if the same commit loses another table

Severity: other. Status: fixed.

- **Found by:** generated SQL, seed 7120007, in an independent, model-run test.
- **Symptom:** On a former writer that had just returned, the `DROP` of a table that it still wrote got `EROFS`. ClickHouse kept the table without its definition, so each
  retry got `ENOENT`.
- **Cause:** A definition in `metadata_dropped` belongs to no table, and a call without a table fails if the changes of any table are rejected.
- **Fix:** The rename of a file counts for the table that the file has left.
- **Cost:** None.
- **Test:** `FormerWriterDropTest`
