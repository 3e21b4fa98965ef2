# For a second after a promotion, the replica of a materialized view that was just dropped fails inserts

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** `promote` has returned, but an `INSERT` into the view's former source fails with
  `FUNCTION_THROW_IF_VALUE_IS_NON_ZERO`. Its rows are stored all the same.
- **Cause:** The retired replica stays attached to its source in `.blobpool` until the next audit. A promotion calls
  `Catalog::drop_retired_views()` only for the sources of promoted views.
- **Fix:** The agent drops the replica of a materialized view as soon as it has hidden it, and the promotion of its
  source waits for that.
- **Cost:** Three more statements per dropped view. Not measured.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_promotion_after_view_drop.py::test_insert_succeeds_after_a_promotion_that_follows_the_drop_of_a_view`
