# After a promotion of a view whose source was dropped, inserts into the re-created source on the old writer skip the view

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** The old writer creates the source again, and acknowledges inserts that never reach the view's target. No
  warning is logged. A `Null` source loses the rows. After `promote --table`, any source does this; after a promotion of
  all tables, a local one.
- **Cause:** `add_local_views` in `promotion_plan.cc` lets a view without a source move, since the fix of
  [promotion_leaves_sourceless_view](promotion_leaves_sourceless_view.md). The old writer can still create a table
  of the source's name, and nothing then fails its inserts.
- **Fix:** The name of an absent source moves with its view, also outside `--table`. The old writer does not reclaim
  that name for a local table, so its `CREATE` is refused.
- **Cost:** Before a former writer of all tables creates a local table under a new name, it lists the new writer's
  definitions. Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_recreated_view_source.py::test_insert_into_a_recreated_source_fails_or_reaches_the_view`
