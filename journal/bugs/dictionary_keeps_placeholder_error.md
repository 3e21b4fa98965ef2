# A dictionary stays failed after a follower has dropped the shared database of its source

Severity: other. Status: fixed.

- **Found by:** an intermittent failure of `test_dropped_shared_database_returns_with_its_views_and_dictionaries`.
- **Symptom:** The source table had returned, but every query of the dictionary failed with `UNKNOWN_IDENTIFIER`.
- **Cause:** The dictionary had loaded from a placeholder without the table's columns. ClickHouse keeps that error, and
  the agent repeated only loads with a transient one.
- **Fix:** For two checks after each exchange of a placeholder, the agent also repeats the loads that have failed with an
  unknown database, table or identifier.
- **Cost:** A dictionary with a wrong definition is then loaded again too.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_databases.py::test_dictionary_loads_after_the_drop_of_its_source_database`
