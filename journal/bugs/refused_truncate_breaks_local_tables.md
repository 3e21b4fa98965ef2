# A refused `TRUNCATE DATABASE` drops a view's local inner table, so inserts into the view's source fail

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** The database has own and followed tables. After the refusal, each `INSERT` into the materialized view's
  source fails with `UNKNOWN_TABLE`, after a restart too. A `Buffer` table of that database no longer flushes its rows
  at `max_time` without a further `INSERT`.
- **Cause:** Since cb62bc89, `WriterChecks::admit_database_drop()` accepts the drops of local tables, and refuses the
  first pooled or followed one. ClickHouse has shut down every table by then, and the agent cannot reload a local one.
- **Fix:** The statement first succeeded again if the database had a local table, which
  [hid the followed tables](truncate_with_local_table_hides_followed_ones.md). It is now refused before any drop, and the
  local tables are reloaded.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_disk/test_refused_database_truncate.py::test_source_of_a_view_with_a_local_inner_table_accepts_inserts`
