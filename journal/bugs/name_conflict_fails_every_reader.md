# Two concurrent `CREATE TABLE IF NOT EXISTS` statements fail `/readyz?read` on every reader

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run review of ClickHouse's use cases.
- **Symptom:** Both writers acknowledge the statement. Every reader hides the table, and the load balancer then has no reader.
- **Cause:** A member checked a new name only against the tables that it had already followed.
- **Fix:** The rename of a definition [claims its name](../clickhouse-claims.md) in the catalog first.
- **Cost:** One conditional PUT for a new name, which concurrent statements share.
- **Test:** `tests/system/test_clickhouse_catalog.py::test_one_of_two_concurrent_creates_succeeds`, and for a stored conflict
  `tests/system/regressions/upgrade/test_upgraded_name_conflicts.py`
