# After `DETACH` and `ATTACH DATABASE` on a follower, followed tables are empty

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** After `DETACH` and `ATTACH DATABASE` on a follower, followed tables are empty.
- **Cause:** No listing had the table, so the agent removed its directory.
- **Fix:** A directory stays while the mount has its definition.
- **Cost:** A detached database pins its parts. Speed was not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_databases.py::test_attached_database_has_the_rows_of_its_followed_tables`
