# Just after a promotion, a replaced view fails inserts into a re-created source

Severity: other. Status: fixed.

- **Found by:** a run of CI under load.
- **Symptom:** The new writer created a view's absent source again, and an `INSERT` failed with `throwIf`.
- **Cause:** A reload had left the follower's previous view in `.blobpool`. The promotion finds such views in the
  source's row of `system.tables`, which an absent source lacks.
- **Fix:** For an absent source, `drop_retired_views` selects them by their query.
- **Cost:** One or two more statements per promoted view.
- **Test:** `tests/system/regressions/clickhouse_agent/test_recreated_view_source.py::test_promotion_drops_a_replaced_view_of_an_absent_source`
