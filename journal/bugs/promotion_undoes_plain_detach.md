# A promotion attaches a local materialized view that a user has detached without `PERMANENTLY`

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of [the agent's detachment](inserts_skip_view_in_local_database.md),
  which caused it.
- **Symptom:** After the agent's `DETACH`, a user runs `ATTACH TABLE` and `DETACH VIEW`. The source's promotion attaches the view.
- **Cause:** `LocalViews::update_views()` takes a detached view with a guard for one that the agent has detached.
- **Fix:** [Every definition passes through the mount](../local-databases.md), which refuses such a view. The agent no
  longer detaches or attaches one.
- **Cost:** None.
- **Test:** `tests/system/test_clickhouse_local_databases.py::test_view_on_a_followed_table_is_refused_without_effect`
