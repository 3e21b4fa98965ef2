# A TTL that reads a followed table through an `Alias` prevents ClickHouse's start on a new mount

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** An own table has `TTL ... WHERE id IN (SELECT id FROM e.alias)`, and that `Alias('d', 't')` names a
  followed table. Every start on a new mount fails. A TTL that names the followed table directly works.
- **Cause:** `refers_to_tables` in `placeholders.cc` searches for `d.t` and `('t'`, so it misses `('d', 't')`, and the
  table gets no [mask](placeholder_prevents_start.md).
- **Fix:** The search also finds `'DATABASE', 'TABLE'` in the arguments of an engine or table function, and takes a `Merge` for a
  reference to every table of its database.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_agent/test_alias_lookups.py::test_server_starts_with_a_ttl_that_reads_an_alias`
