# An interrupted ALTER that adds a TTL blocks the table's mutations

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of commits.
- **Symptom:** After a kill during `MODIFY TTL`, the table had no TTL, and every later mutation failed with "Cannot MATERIALIZE TTL as there is
  no TTL set", until `KILL MUTATION`.
- **Cause:** ClickHouse writes an ALTER's mutation before its definition. The mount committed them separately, except for `RENAME COLUMN` and
  `DROP COLUMN`, so the interval between them lasted two commits.
- **Fix:** `MATERIALIZE TTL` is committed with the next definition if the current one has no TTL. ClickHouse then refuses it as a statement of its own,
  so a definition follows. The mutations of `MODIFY COLUMN`, `DROP INDEX` and `DROP PROJECTION` finish without their definition, and change no row.
- **Test:** `tests/system/regressions/clickhouse_disk/test_interrupted_ttl_change.py::test_mutations_run_after_a_kill_in_the_alter_that_adds_a_ttl`
