# A promotion attaches a local materialized view that a user has detached permanently

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of [the agent's detachment](inserts_skip_view_in_local_database.md),
  which caused it.
- **Symptom:** After the agent's `DETACH`, a user runs `ATTACH TABLE` and `DETACH VIEW ... PERMANENTLY`. The source's
  promotion attaches the view.
- **Cause:** The agent took every detached view with a guard for one that it had detached.
- **Fix:** It ignores a permanently detached view, and drops its guard. It still cannot tell [a user's plain `DETACH`](promotion_undoes_plain_detach.md)
  from its own.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_skipped_materialized_views.py::test_promotion_keeps_a_local_view_permanently_detached`
