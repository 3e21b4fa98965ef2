# Inserts into a local or `Alias` table skip a materialized view whose inner table is being reloaded

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** Inserts into a local or `Alias` table skip a materialized view whose inner table is being reloaded.
- **Cause:** The follower's form of a view had no query, while its source accepted inserts.
- **Fix:** A second view on the source, in `.blobpool`, has an absent target, so an `INSERT` fails before its first write until the real view runs again.
- **Cost:** Those inserts fail. A failing query alone let the source store the rows, and 34 of 474 inserts still passed during exchanges; with the guard, 0 of 597. `materialized_views_ignore_errors` can bypass it, as can an insert during the `EXCHANGE` of an `Alias` source or of a follower's `Distributed` source. Speed was not measured.
- **Test:** `tests/system/regressions/clickhouse_disk/test_skipped_materialized_views.py::test_no_insert_skips_a_view_whose_inner_table_is_reloaded`
