# A local database accepts a materialized view on a followed table, which gets no rows of that table's writer

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A local database accepts a materialized view on a followed table, which then gets no rows.
- **Cause:** Its `CREATE` makes no call to the mount.
- **Fix:** Partial. The member cannot refuse the statement: it succeeded while the member was stopped with `SIGSTOP`.
  ClickHouse has no setting that forbids views on one table. `max_materialized_views_count_for_table` does refuse a view
  in a local database, but is one limit for all tables: each followed table would need that many guard views, and own
  tables could have no more. So the agent's next audit detaches the view, whose queries then fail. A guard on the source
  refuses this server's inserts until the view is attached again, which a promotion does before it loads the source.
  Renaming the view instead would escape its row policies, and embedded ClickHouse stores no row policy that could fail
  its reads. If the writer had dropped and created the source, the promoted server's own inserts skipped the view too:
  ClickHouse had moved it along with the dropped table, into the scratch database. `DETACH` and `ATTACH` now connect it
  by name, and its source gets a promotion's insert barrier.
- **Still open:** The view answers until that audit, about 5 s later, and again after a promotion, without the other
  writer's rows. Its target stays readable. A view stays attached in a `Memory` database, which gives it no UUID, or if
  it has a set operation, which `ATTACH` does not normalize; the drop of its source still disconnects it. Refusing the
  writer's inserts would need a protocol from followers to writers, could not cover the time before the audit, and
  would let any reader stop a writer.
- **Cost:** The view's earlier rows are readable only in its target. `DROP VIEW` needs an `ATTACH TABLE` first; with `IF
  EXISTS` it does nothing, as for any detached table. One more listing per audit, and two per promotion. Speed was not
  measured.
- **Test:** `tests/system/regressions/test_skipped_materialized_views.py::test_local_database_refuses_a_view_on_a_followed_table`,
  `tests/system/regressions/test_skipped_materialized_views.py::test_local_view_is_detached_until_its_source_is_promoted`,
  `tests/system/regressions/test_skipped_materialized_views.py::test_local_view_runs_after_the_promotion_of_a_recreated_source`,
  `tests/system/regressions/test_skipped_materialized_views.py::test_inserts_fail_until_a_local_view_can_be_attached`
