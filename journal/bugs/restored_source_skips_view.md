# After a restore has undone the rename of a view's source, INSERTs skip the materialized view

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The source of a materialized view is renamed, and an earlier snapshot is restored. Acknowledged INSERTs
  into the restored source do not reach the view's target until ClickHouse restarts. After a `DROP` instead of the
  rename, they do.
- **Cause:** ClickHouse's `RENAME` moves the view's dependency to the new name in memory, and leaves its definition. The
  restore therefore takes the view for unchanged, and does not reload it.
- **Fix:** A restore or reload also reloads each attached view whose definition names one of its tables as the source,
  unless ClickHouse lists it among that table's dependents.
- **Cost:** Each restore or reload reads all own definitions, and sends one query for each source. Not measured.
