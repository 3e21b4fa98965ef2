# A follower applies a new partial `REVOKE` of a materialized view's source only after about a second, if it does not follow that source

Severity: security. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A follower serves a materialized view to a user without a grant on its source.
- **Cause:** The follower's view had no source to authorize.
- **Fix:** The view always names its real source, so ClickHouse checks the current grants. Such a view would fail the
  inserts of an own table with the source's name, also with `WHERE 0`, with another UUID, or through an `Alias`. So it
  is absent while this server has that table, and the mount delays the table's `CREATE`, in the `fsync` of its temporary
  definition, until the agent has removed the view. The later rename holds the database's mutex, which the agent needs.
  The first fix polled `system.grants` and chose between two substitute definitions, so a new `REVOKE` applied only
  after a second; it is deleted.
- **Cost:** The view is absent beside an own table of its source's name, and if its source is in `system`; its target
  stays readable. After a `RENAME` to that name, or with `fsync_metadata = 0`, the table's inserts fail for about a
  second.
- **Test:** `tests/system/regressions/clickhouse_agent/test_follower_access_control.py::test_later_revoke_of_an_unfollowed_source_applies_to_its_view`,
  `tests/system/regressions/clickhouse_agent/test_follower_access_control.py::test_materialized_view_requires_the_grant_on_its_source`,
  `tests/system/regressions/clickhouse_agent/test_follower_access_control.py::test_own_table_with_the_name_of_an_unfollowed_source_accepts_its_first_insert`
