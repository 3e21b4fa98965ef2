# A promotion attaches a local materialized view that a user has detached without `PERMANENTLY`

Severity: other. Status: open.

- **Found by:** an independent, model-run test of [the agent's detachment](inserts_skip_view_in_local_database.md),
  which caused it.
- **Symptom:** After the agent's `DETACH`, a user runs `ATTACH TABLE` and `DETACH VIEW`. The source's promotion attaches the view.
- **Cause:** `LocalViews::update_views()` takes a detached view with a guard for one that the agent has detached.
- **Fix:** Not attempted; [`DETACH VIEW ... PERMANENTLY`](promotion_attaches_detached_local_view.md) survives a promotion.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_detached_local_view.py::test_promotion_keeps_a_local_view_that_a_user_has_detached`
