# A mount that outlasts its member

## Problem

Every crash or upgrade of a member closed `/dev/fuse`. ClickHouse's statements failed, a reader of a wide part was
killed, and the server had to restart, which takes 17 s or more with 100,000 parts.

## Options

| Design | Result |
|---|---|
| A separate file system process | Not built. It would hold the code that changes most, and its own upgrade would still end the mount. |
| Fail the calls, then DETACH and ATTACH each table | In a prototype, an active part vanished in 5 of 15 restarts. |
| Build the tree from the pool, and replay a record of each uncommitted call | A prototype failed no statement in 120 restarts, and cost 35% more CPU in bulk ingest. Each feature needs a record type. After a standby had held the lease, its replay dropped an acknowledged part. |
| **Journal the state, and restore all of it** | Chosen. A restart then looks like a lapse of the lease, which the mount already survives. |

## Transport

The supervisor holds one socket, whose unread message has the device, the request slots, the journal and the sockets
that kill unsafe readers. So systemd's store needs one descriptor too. The member reads each request directly into
shared memory, whose pages it has touched first: with SIGKILL pending the kernel cannot fault them in, and fails the call.
No slot is ever cleared. An empty reply to `unique | 1` asks the kernel whether that request is still unanswered.

- A killed client cannot exit while a request that was read, or its `FLUSH`, is unanswered. So the supervisor
  receives requests during the pause, and answers those of killed threads.
- The timeout runs until a process has answered the repeated requests. A process that only waits for the lease, or
  crashes on a request, does not extend it.

## Journal

It is a map in a memory file, not in the state directory: a full or blocked disk cannot affect it, and it cannot
outlive its connection. A worker compacts the log without the tree's help, when that exceeds the snapshot by 4 MiB.

| State | Mechanism |
|---|---|
| Nodes | The struct `NodeState`, written after `mark_changed()` |
| The statement model, commit groups, pending transactions, open handles | `JournaledMap`, which writes each entry of which a mutable reference was taken |
| Contents, versions and handles, which several owners share | One record each, erased some time after its last owner |
| The agent's views | They are nodes. The agent keeps a view that equals the table's state, and reloads the others. |

Boost.PFR enumerates a struct's fields, so a new field needs no code. The journal's version is a checksum of all these
types. **A release that changes one of them cannot resume the previous release's mount**, and must say so in the changelog.

A forgotten `mark_changed()` would lose state silently. The simulator therefore rewrites every record at random replies,
and reports a difference as `journal_incomplete`.

A call that has changed the tree leaves a record in its slot, so that its repetition only waits for the commit. An
open's handle is the ID of its request. A commit in flight is found by its idempotency key.

Generated SQL found that a view whose DROP was in flight at a kill stayed pinned until every older query had ended. The
agent now marks a view before its DROP, and its successor asks `system.dropped_tables`.

## Refusal

"The epoch has grown by one" would refuse the journal after a kill during a replay. The head instead has a lineage ID,
which a holder keeps only if its predecessor had the same lock file. An older release drops the field, which also refuses.

A table's change of writer is no reason. The feed repeats the handover before the new writer's drops, so the tree treats it as after
a pause: it rejects the pending changes, and retains the parts for running queries.
A repeated call then fails only if its own table was rejected. It used to fail after any rejection, so followers showed an
`ATTACH PARTITION FROM` that had failed on the writer, in a table that had kept its writer (generated script 1001252).

## Handovers and restores

A kill during a promotion left the next process stuck: a swap copy with a forgotten name held the table's UUID on the new
writer, and the old one could not attach its views.

| Option | Result |
|---|---|
| Refuse the journal while swaps run | Built first. ClickHouse had to restart. |
| Compare `system.tables` with the feed | It cannot tell a table that awaits its promotion from one that a user has detached, or a demoted table that the new writer has dropped from a local one. |
| The agent journals each step | Its record follows the commit of the handover, so a kill in between loses the table. |
| The disk records which tables changed their writer, and the agent repeats all their steps (chosen) | The record is in the same journal transaction as the tree's change. |

The next agent waits for its predecessor's running statements, removes the stubs and swap tables, and starts again. Each step skips
a table that has the expected UUID. Only three facts cannot be read from ClickHouse, and are journaled too: an insert barrier, a
frozen table, and that the part caches can be stale. A restore that was demoting its tables completes that before it promotes them,
since an insert into a writable source would skip a demoted view.

Generated SQL with restarts during these steps found the following.

| Fault | Correction |
|---|---|
| After SIGTERM, a restore saw the stopped member as an error, and detached its table. | A suspended mount refuses the agent's calls. |
| A stopping process waited 15 s for a `promote` request, whose statements waited for the suspended mount. | The agent stops before the server. |
| A failback before a resumed agent's first connection did not wait for the pending demotions, so a table was absent for up to 2 s. | It waits for that connection attempt. After 10 s of demotion it still proceeds. |
| A former writer's merge, or the load of a `Set` table, retried the read of a collected blob forever. | Both fail. |
| The `DROP` of a local database's table removed a merged part first. The mount took that for a rollback, could not commit the collected sources, and stopped. | It asks whether ClickHouse still has the table. `system.dropped_tables` was the first guess, and lacks it by then. |

## Dropped parts

A query of a table that was being restored failed with `not_found` after restarts. The first guess blamed the scripts' grace window
of 1 s, and paused the collector. But a new epoch begins in the pool's generation without a touch, and the journal had the oldest
accepted evidence. So one restart across the start of a generation lost the pin of every part that had been dropped two
generations earlier, with any grace window.

| Option | Result |
|---|---|
| Touch a dropped part in every generation, not in every second one (chosen) | Its evidence survives one skipped generation. Restarts in two consecutive generations still lose it. |
| Resume in the head's generation, and keep the lease at SIGTERM | Not built. It has no such limit, but delays a standby. |

Generated SQL runs the collector during restarts, and accepts a failed `SELECT` only in a fault in which a resumed member has logged such a read.

## Measurements

`bench/measure_mount_resume.py --duration 5`, on 32 cores with a load average of 110 to 150 from other work. The pause is
from the signal until the next INSERT is acknowledged. The first row had 1 to 5 restarts, and the second has 5.

| Median pause, s | Kill | SIGTERM | Kill, 100,000 parts | SIGTERM, 100,000 parts |
|---|---|---|---|---|
| Records restored in hash order, after the lease | 0.82 | 1.18 | 2.2 and 2.6 | 2.7 and 3.6 |
| In the order of their writing, and parsed during the wait for the lease | 0.71 | 1.07 | 1.96 | 2.31 |

The two changes were not timed apart. In hash order, the restore of the tree took half of the start's 1.4 CPU seconds. SIGTERM
is slower than a kill, because it releases the lease and frees the tree first.

The journal takes 1 to 2% of the member's CPU in bulk inserts, and 7 to 8% in inserts of 100 rows, which misses the target of
5%. A profile of the latter gave 7.4%: 2.9 for nodes, 1.9 for the search for expired objects, and 0.9 for the append. Searching
only after new objects gained nothing measurable. The latency that it adds was not measured.

Populating each window of the log at once took the append from 1.3 to 0.8% of the profile. A weak pointer in the queue took the search from 0.6 to 0.4%.
The benchmark's figure stayed at 6.4 to 8.7%. The nodes' records are only 1% in that profile, so a smaller record for an open cannot reach the target.

After SIGTERM the member makes a last commit and releases its lease. It now resigns as the collector meanwhile, which took two more round trips.
On a quiet machine the pause is 1.0 s, against 0.9 and 1.1 s before, and 0.64 s after a kill. A start makes about nine serial round trips.

`bench/measure_clickhouse_fleet.py --tables 200 --insert-rate 2 --query-rate 20 --phase rolling_restart --phase rolling_kill` restarts 24 members on 8 cores:
in 33 s with SIGTERM and 28 s with kills, and no statement fails. With 8 inserts and 100 queries a second the machine was overloaded, and the clients
dropped arrivals. Nine mutations were refused as out of order there, all over 90 s after their member's restart.
