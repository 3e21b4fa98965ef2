# A followed table is empty if the follower has a local database of that name

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A followed table is empty if the follower has a local database of that name.
- **Cause:** The definition on the local disk outlived its directory.
- **Fix:** The agent reports a name conflict instead, and drops such a definition.
- **Cost:** `/readyz?read` fails meanwhile. Speed was not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_databases.py::test_followed_table_is_not_attached_in_a_local_database`
