# A former writer keeps a table that was dropped or renamed during its lapse, and loses its inserts after a failback

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** A writer is paused or lacks the store while it has a relink that is not in its log. Its successor drops
  or renames a table. The former writer's ClickHouse keeps that table, and answers `count()`. After a failback, inserts
  into it are acknowledged and never committed, and a dropped materialized view still runs. The failback of a renamed
  table does not complete, because its UUID is in use.
- **Cause:** The pending relink makes the remount reload the state, so `PartTracker` publishes the handover and the drop
  as one change, with the previous `is_own`. `TableHandovers::apply_transaction()` takes that for this server's own
  `DROP`, and starts no demotion.
- **Fix:** If a reconciliation finds an own definition dropped, and its table has another writer, `PartTracker` first
  publishes the handover of that table's parts, as a running or resumed member does.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_drop_during_former_writers_lapse.py::test_insert_into_a_recreated_table_is_durable_after_the_failback`
