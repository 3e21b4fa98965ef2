# A promotion attaches a local materialized view that a user has detached permanently

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of [the agent's detachment](inserts_skip_view_in_local_database.md),
  which caused it.
- **Symptom:** After the agent's `DETACH`, a user runs `ATTACH TABLE` and `DETACH VIEW ... PERMANENTLY`. The source's
  promotion attaches the view.
- **Cause:** The agent took every detached view with a guard for one that it had detached.
- **Fix:** The agent first ignored a permanently detached view. It now [detaches and attaches no
  view](../local-databases.md).
- **Cost:** None.
- **Test:** `tests/system/test_clickhouse_local_databases.py::test_view_on_a_followed_table_is_refused_without_effect`
