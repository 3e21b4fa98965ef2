# A `Buffer` table acknowledges rows before its guard exists, after a new mount or a change of its destination

Severity: lost data. Status: fixed.

- **Found by:** a model-run review of the guards of `Buffer` tables.
- **Symptom:** A follower's `Buffer` table accepts an `INSERT` that no flush can write: after a start on a new mount, before another member
  creates the destination, and for up to 250 ms after a `RENAME DATABASE` or a `RENAME`, `EXCHANGE` or `DROP` of the destination.
- **Cause:** Only a periodic update attached these guards, and an absent destination counted as writable.
- **Fix:** The listing with which ClickHouse starts adds the guards' definitions, so they are loaded before the first query. An absent destination in a pooled
  database needs a guard; ClickHouse would discard the rows anyway. Before each rename of a definition, the mount attaches the guards for every outcome of the pending
  renames, and it removes the unnecessary ones before the reply. That replaces a retention of 5 s. A handover waits for a starting server that has such a table.
  Masking the table during a start was rejected: a mask has no rows to flush, but needs a `DETACH` and an `ATTACH`, between which the table is absent.
- **Cost:** A `Buffer` table refuses inserts until its destination exists. A statement on it or on its destination waits for the mount's statements.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_buffer_table_handovers.py::test_new_mount_guards_a_buffer_table_before_the_first_statement_of_the_agent`, and the three after it
