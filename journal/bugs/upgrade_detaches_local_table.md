# The first start after the upgrade detaches a local table whose name a followed server's local table has too

Severity: other. Status: fixed.

- **Found by:** a model-run upgrade of a pool of release b924020, before the change was released.
- **Symptom:** Two servers each have a `Memory` table `d.m`, and one follows the other. After the upgrade it lacks its table until
  ClickHouse restarts. That happened in 14 of 16 upgrades on a loaded machine, and in 0 of 16 with the fix.
- **Cause:** The mount [moves the definition](../clickhouse-claims.md#local-tables) to the private table, which uncovers the other
  server's. The agent took that for a handover, and demoted the table.
- **Fix:** A demotion neither detaches a table with a private definition, nor puts a stub in its place.
- **Cost:** None.
- **Test:** `tests/system/regressions/upgrade/test_upgraded_local_tables.py::test_local_tables_stay_attached_and_release_their_names`.
  It has the same state, but the race did not occur in it without the fix.
