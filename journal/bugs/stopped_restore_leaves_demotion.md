# After a restore with `--clickhouse-stopped` and later promotions, a writer refuses `ALTER`, and its member's restart detaches the table

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's promotions.
- **Symptom:** A restore with `--clickhouse-stopped` changes a table's UUID on `db1`. `db2` is promoted, and restores a
  snapshot with the previous UUID. After the promotion of `db1`, its `ALTER` fails with `EROFS`. After a restart of its
  member, queries fail with `UNKNOWN_TABLE`, and `status` reports no problem. The pool keeps the parts, and a repeated
  `promote` attaches the table.
- **Cause:** By the code, [the fix for other restores](restored_table_refuses_alter_after_promotions.md) records only
  the UUIDs that the agent unloads. This one keeps its binding, so `PendingHandovers::observe_change()` begins a demotion
  that nothing ends. The member's next process inherits that demotion, and applies it to the own table.
- **Fix:** [ClickHouse's disk requires the agent](../required-agent.md). The flag is deleted, so the agent unloads every
  table that a restore replaces.
- **Cost:** A rollback needs a running ClickHouse.
- **Test:** `tests/system/test_clickhouse_snapshots.py::test_rollback_has_no_effect_until_clickhouse_runs`
