# The reload of a table after an outage, or its `snapshot restore`, ends its `SYSTEM STOP MERGES` and `SYSTEM STOP TTL MERGES`, so its TTL deletes expired rows

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet. The attempted fix found the case of a restore.
- **Symptom:** An outage fails a statement, the agent reloads its table, and a merge removes the expired rows.
  `snapshot restore` has the same effect. So has a restart of ClickHouse, but here nothing restarts.
- **Cause:** ClickHouse keeps both stops in the table's instance, which a reload or a restore replaces.
- **Fix:** An attempt to copy `SYSTEM STOP MERGES` was built and discarded. It sent `OPTIMIZE TABLE ... PARTITION ID 'absent'`
  to the old instance, which has no effect, and fails with "Cancelled merging parts" while merges are stopped. That kept the
  rows in the ordinary cases. But running partition statements give the same error, so it had to wait for them, and an
  independent, model-run test found four regressions, whose repair was not attempted:
  - The reload waited for statements on other tables, so inserts still failed 50 s after an outage, instead of under 1 s.
  - A waiting `ATTACH PARTITION` was taken for a stop, so merges stayed stopped.
  - `SYSTEM START MERGES` of a materialized view did not end the copied stop of its inner table, until "Too many parts".
  - After a restore across `CREATE OR REPLACE`, a stale record stopped the merges of a later restore.

  The stop was also still lost across `CREATE OR REPLACE`, and for a table with `table_readonly`.

  These attempts to detect `SYSTEM STOP TTL MERGES` in embedded ClickHouse 26.7.2 failed:

  | Attempt | Result |
  |---|---|
  | Search `system.columns` | No column reports it. |
  | Compare `system.tables`, `parts`, `metrics`, `events`, `warnings` and `errors` before and after it | Only generic query and memory counters change. |
  | `OPTIMIZE` of an absent partition, also with `optimize_throw_if_noop` | The reply is the same as without a stop. |
  | `OPTIMIZE ... DRY RUN` of a part with 2 rows, of which 1 has expired | It ignores the stop: `MergeWrittenRows` grows by 1. |
  | Find the statement in `system.query_log`, or a merge's message in `system.text_log` | The embedded build has neither table. |

  A real merge on the old instance was not tried: it would reveal the stop only if rows have already expired, and a table in
  doubt cannot read its parts. Stopping every reloaded table would disable TTLs that no user has stopped.
  `ALTER TABLE ... REMOVE TTL` is durable.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_reload_with_stopped_merges.py::test_stopped_merges_keep_expired_rows_after_a_reload`
