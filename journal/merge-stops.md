# Keeping `SYSTEM STOP MERGES` across a reload

## Problem

ClickHouse keeps both merge stops in a table's instance. A reload after an outage, and `snapshot restore`, replace that
instance, so a TTL [deleted rows](bugs/reload_discards_stop_ttl_merges.md) that an operator had retained.

## Probing the old instance

An attempt to copy `SYSTEM STOP MERGES` was built and discarded. It sent `OPTIMIZE TABLE ... PARTITION ID 'absent'`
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
| Find the statement in `system.query_log`, or a merge's message in `system.text_log` | The harness of that time had neither table. |

A real merge on the old instance was not tried: it would reveal the stop only if rows have already expired, and a table in
doubt cannot read its parts. Stopping every reloaded table would disable TTLs that no user has stopped.
`ALTER TABLE ... REMOVE TTL` is durable.

## Replaying the query log

Chosen. `MergeStopHistory` applies the clients' stops, starts, renames, creations and drops since ClickHouse's start. It
waits for no statement, takes no other statement for a stop, and stores nothing that could become stale. A view's stop is
repeated on the view, so its `START` ends it. The mount refuses the merges of a table with a TTL until the replay has ended.

- A statement that the log lacks is not repeated: one with `log_queries = 0`, or one that the log's TTL has removed.
  Neither is a stop through an `Alias` table.
- If the log lacks a marker of the agent, it counts as absent. The agent then stops the TTL merges, and logs that.
- It also counts as absent after a failed flush of any system log, which [drops entries](bugs/failed_log_flush_discards_merge_stop.md), until ClickHouse restarts.
- A stop of all tables also covers one that `CREATE TABLE IF NOT EXISTS` has made later, since the log does not tell whether it did.
- A table that is restored after its `DROP` or `CREATE OR REPLACE` has no stop, because ClickHouse ended it with that instance.

With 2 million rows of 420 bytes in the log, one scan took 115 ms and 98 MB, and the whole restore 1.3 s (one run, on a loaded machine).

## Reporting a stop that nobody requested

An independent, model-run test found that without the log, only one log line showed that a table no longer expired rows.
Nothing shows a client's `SYSTEM START TTL MERGES` either, so a permanent warning could not be cleared. The health check therefore
warns while such a table has an expired row in `system.parts`, until its oldest one is removed. The member's restart or the table's
rename ends the warning too, and a column's TTL has none.
