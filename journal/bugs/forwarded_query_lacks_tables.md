# The SQL endpoint forwards a query to a server that lacks its tables

Severity: wrong answer. Status: fixed.

- **Found by:** a model-run test of a fleet of 60 machines, whose writers followed nobody.
- **Symptom:** While a reader was stale or down, its queries got the permanent `UNKNOWN_TABLE`. A `merge()` counted only one writer's rows.
- **Cause:** Any readable member could answer.
- **Fix:** The request for admission has the sender's follow rules, with its own name if it writes a table. A peer must be each of those members, or follow
  it with a pattern as wide; following the sender suffices too. Such a refusal does not count among the three attempts.
- **Other options:** The names in a statement omit what views and patterns read. A list of the sender's tables is outdated whenever it is needed.
- **Cost:** A peer with the same tables but other rules can be refused. While it forwards, a member without `--read-only` reads the catalog once a second.
- **Test:** `tests/system/regressions/sql_endpoint/test_sql_endpoint_routing.py::test_query_is_forwarded_only_to_a_peer_with_the_same_tables`, `TableCoverageTest`
