# `DROP VIEW IF EXISTS` has no effect on a local materialized view that the agent has detached

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of [that detachment](inserts_skip_view_in_local_database.md), which caused it.
- **Symptom:** The statement succeeds, and the source's promotion attaches the view again. If its target was dropped too,
  every `INSERT` into the source fails until the view is dropped again. The promotion also undoes a user's
  `DETACH` [without `PERMANENTLY`](promotion_undoes_plain_detach.md).
- **Cause:** ClickHouse treats a detached view as absent, and the statement makes no call to the mount.
- **Fix:** [Every definition passes through the mount](../local-databases.md), which refuses such a view. The agent no
  longer detaches or attaches one.
- **Cost:** None.
- **Test:** `tests/system/test_clickhouse_local_databases.py::test_view_on_a_followed_table_is_refused_without_effect`
