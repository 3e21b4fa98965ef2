# Restoring and scheduling snapshots

**Problem.** To get one dropped ClickHouse table back, an operator restored a whole snapshot, which dropped the newer
rows of every other table, and then restarted ClickHouse. Nothing took snapshots by itself.

## Schedule

| Option | Result |
|---|---|
| A schedule record in the log | Not built: a format change for what the snapshots' names already say. |
| The time in a reserved name | Chosen. A successor needs no other state. The time is the store's, so a member's wrong clock expires nothing. |
| Retention by count | Rejected: a namespace that becomes empty has no new snapshot, so the old ones would stay for ever. |
| Retention by age alone | Rejected: a member that is stopped after an accident would delete every snapshot at its next start. So a process keeps the count too, for its first retention period. |

The schedule is off by default, because snapshots retain merge inputs and delay erasure. That cost was not measured.

A transaction puts one ref under a name, so it cannot copy a conflicted part. Skipping the part, or choosing a content, would
lose data. Attached runs keep every ref, so a scheduled snapshot with a conflict is attached at any size.

With 1,000 tables, 17,200 parts and 72 snapshots (a busy machine, no store latency, three runs), the last snapshot took 46 to
67 ms, and a restart 0.4 to 0.5 s. The idle member used a fifth of a core with a grace window of 1 s. Wrong guess: the status's
loops over hidden tables. They now skip them, but the profile shows periodic scans of all refs (`scan_tables`).

## Large restores

One transaction is built without a pause on the member's thread, so above 100,000 differing parts a restore takes steps of
10,000. Restoring 1,000,000 dropped parts in 1,000 tables took 22 s without a lapse (one run, a busy machine). The slowest status
request took 1.1 s, presumably during the discarded atomic attempt, and the next slowest 0.17 s. A single table is never split.
Attaching its runs was not built: followers would not relink versions that they have seen dropped.

## A running ClickHouse

The restore detaches the table, commits the mount's deferred changes, restores, waits for the mount, and attaches.

- Wrong guess: `ATTACH TABLE d.t` loads any definition file. In 26.7 it fails with "Cannot find UUID mapping" unless the
  table was detached or present at startup, and so does `ATTACH DATABASE`. Rollbacks passed, while 7 tests of dropped, renamed
  and copied tables failed. The restorer now attaches and detaches a `Null` table with that UUID first, whose definition the
  mount discards, and uses `CREATE DATABASE`. Without an agent, a restart is the simpler instruction.
- The mount gave a restored materialized view a new UUID, which no longer matched the name of its inner table. It now frees a
  view's UUID when ClickHouse finishes the drop, and until then the restore is refused.
- New parts reuse the names of those that a rollback dropped. Without `SYSTEM DROP QUERY CONDITION CACHE`, a query missed a row.
- A table that is unchanged in the dry run can change before the commit. It is excluded from the restore, so that no
  attached table's files change.
- The agent's audit promotes any own table that ClickHouse has only as a read-only copy. Between a restore's demotion and its
  commit, that loaded the parts that the commit then dropped. Now only the restore can promote a table that it has suspended.
