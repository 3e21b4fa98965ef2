# `DROP VIEW IF EXISTS` has no effect on a local materialized view that the agent has detached

Severity: other. Status: open.

- **Found by:** an independent, model-run test of [that detachment](inserts_skip_view_in_local_database.md), which caused it.
- **Symptom:** The statement succeeds, and the source's promotion attaches the view again. If its target was dropped too,
  every `INSERT` into the source fails until the view is dropped again. The promotion also undoes a user's
  `DETACH` [without `PERMANENTLY`](promotion_undoes_plain_detach.md).
- **Cause:** ClickHouse treats a detached view as absent, and the statement makes no call to the mount.
- **Fix:** None; run `ATTACH TABLE` before the `DROP`. The detachment stays, because an attached view omits rows without an
  error. Detaching only the inner table was considered: that would empty a `Memory` table, and outlast the view's `DROP`.
  A placeholder under the view's name would reveal the `DROP`, but `CREATE`, `CREATE OR REPLACE`, `ATTACH` and `RENAME`
  all refuse the name of a detached view. The view would need another name, and the agent would then drop a user's rows on
  the evidence of a listing. Failing the reads of an attached view was tried too: they succeed after a `MODIFY QUERY`
  with `throwIf`, and `MODIFY COLUMN` is not implemented.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_skipped_materialized_views.py::test_drop_if_exists_removes_a_detached_local_view`
