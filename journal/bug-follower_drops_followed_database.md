# A follower acknowledges `DROP DATABASE` of followed tables, and a `Merge` table lacks their rows for seconds

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A follower acknowledges `DROP DATABASE` of followed tables, and a `Merge` table lacks their rows for
  seconds.
- **Cause:** The mount refuses only the drop of a single table.
- **Fix:** Not attempted. A refusal follows the shutdown of the database's own tables, which would need reloads. Two
  writers that share a database could then both not drop it.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_followed_databases.py::test_follower_refuses_to_drop_a_followed_database`
