# Dozens of concurrent inserts into one Log-family table starve its other statements

Severity: hang. Status: open.

- **Found by:** generated SQL, seeds 4100106 and 1799500072.
- **Symptom:** With 24 clients on a StripeLog table, an `INSERT` and a `SELECT` waited for two minutes, without a fault.
  In the test, a `SELECT` exceeds a `lock_acquire_timeout` of 10 s. On a local disk the test passes.
  Seed 1799500072 leaves an `INSERT` into a Log table without an answer for the checker's 90 s, in two of three runs.
  Nothing is stuck: in those 90 s, 71 and 73 other inserts into that table succeeded, at most 7 s apart.
- **Cause:** An `INSERT` holds the table's exclusive lock during its probe and its commit, and during those of a Log table that its
  materialized view writes. ClickHouse does not grant that lock in the order of arrival. If each of 24 waiters has an equal chance,
  4% of them miss 73 turns.
- **Fix:** None. The commit must precede the acknowledgement, and the insert's last file system call is under the lock. `strace` shows no call
  before the lock either, so the mount cannot queue the inserts. ClickHouse ends the wait after `lock_acquire_timeout`, 120 s by default.

  Omitting the [probe](../failed-reads.md) was tried, with 24 clients for 30 s on a Log table with a view, on the `s3` profile and a loaded machine, three runs each:

  | | Inserts/s | Median | Slowest |
  |---|---|---|---|
  | With the probe | 1.4–1.5 | 10–11 s | 38–47 s |
  | Without | 2.5–2.8 | 5–7 s | 27–37 s |

  Some insert still waits for the whole run, and every Log table that is written when an outage begins would be in doubt, so it was not kept.
  A fix needs a queue in front of ClickHouse.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/clickhouse_disk/test_log_table_contention.py::test_select_gets_the_lock_of_a_log_table_beside_inserts`
