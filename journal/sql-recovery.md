# ClickHouse's recovery after a storm

## Problem

The members were live within a second of a storm's end, but their servers were not. On 78 machines, readers took up to 37 s until
`/readyz` was 200, and 55 s after a partition. On one machine, 10.3 s passed until each of four writers had inserted.

## Readers

`bench/measure_follower.py` has the part rate of 2 GB/s (33 inserts a second into 1,024 tables, with merges and TTL drops), with parts of 100 KB.

In the steady state a reader makes about 50 refreshes a second. Each takes 10 ms of ClickHouse's CPU time and 7 ms of the member's, so together one core. All the
agent's polling takes 0.02 cores. A refresh of one table makes 44 FUSE calls, and the member's profile has no hot function but the context switch.
That does not explain the 90% of four cores on the 78 machines, which was not reproduced.

The recovery time is that of the *reloads*. Each costs about 40 ms of CPU time, and they pass [the barrier](table-replacement.md) one at a time.

| Cause | Change |
|---|---|
| A refresh whose reads had timed out became a reload, so a storm reloaded over 200 tables | The reads are repeated, since they have not changed the view: 5 reloads |
| The test server's user lacked `SHOW ROW POLICIES`, so one slow query postponed the reloads of all tables | It has `access_management`, as in ClickHouse's packages |
| Each table's step had its own refresh, although that scans the four tables of a disk | The waiting steps of a disk share one |

Seconds until the last failed `/readyz?read`, with `--intervals 2` (3 in the first run), on a machine of 8 cores. The reader has two, or three where marked †.
The host's speed varied: the same steady load took 0.53 to 0.73 of a core in ClickHouse.

| | 40 s of 80% 503s | The reader is cut off for 40 s |
|---|---|---|
| fc522b1 | 11.8, 36.8† | 21.4, 28.6† |
| Repeated reads, and the grant (not timed separately) | 3.0 | 18.3 |
| Shared refreshes too, 8 at a time | 3.4, 23.2, 2.5† | 17.8, 24.2, 26.2† |
| **32 at a time** | 2.8, 7.5 | 14.3, 16.2 |

In the slow runs all eight were busy, for 110 to 280 ms each, beside idle cores. The gain of sharing is within the noise. It stays because it bounds
a round of any number of tables at 256 statements.

After its lease has lapsed, a member learns only the difference between two states. A refresh cannot load several parts atomically, or remove one
with rows, so about 240 tables need a reload. That is the remaining time. Not built: replaying the source's transactions, whose parts may be collected by then.

## A reader's memory

With `--memory-limit 512MiB`, the member had 226 MiB after 2.5 minutes, 264 after 7.5, and 278 to 281 from 11 to 13. Its caches fill slowly, which is
the likely cause of the growth on the 78 machines.

ClickHouse grew by 0.9 MiB a second throughout, to 893 MiB: about 19 KB for each covered part. The limit of 1,000 for each table allowed 19 GB.
Now the tables with the most are reloaded once all have 20,000. A lower limit for each table would reload a hot table every few seconds.

## Writers

`bench/measure_clickhouse_fleet.py --phase storm`, with samples of each writer's queues. A table's waiting inserts drained at 8 a second, which is one commit each.

| Cause | Change |
|---|---|
| An insert waited only 100 ms for [its predecessor](statement-model.md). While one commit held the table's lock, all gave up and queued at that lock. They were renamed in any order, so each held it for another commit | The timeout starts again after the pending commits: 268 inserts drained in 2.8 s |
| The inserts of a commit that took over 1 s resumed in any order | All register before any proceeds |
| A [parallel commit](parallel-commit.md) depended on an upload that the scheduler's LIFO order kept behind the backlog, in one storm for 41 s. The mount commits in order | A part is staged before its upload only if the store has been healthy since that began |

With TLS on `s3-strict`, three alternating runs on 32 cores. Only the last run had an uncontended host; in the others the cores waited for it for 231 to 804 s in all.

| Seconds | fc522b1 | All changes, with 8 refreshes at a time |
|---|---|---|
| Until every writer has inserted | no result, 17.0, 7.1 | 2.3, 3.9, 1.6 |
| Until every table is current | no result in a run of 160 s, 33.0, 10.8 | 5.2, 8.3, 2.2 |
| The same check without a fault | 1.8, 3.5, 1.4 | 1.7, 3.2, 1.0 |

Not built: a priority for the pack that a commit's small parts share. Under 80% 503s it still waits for up to 16 s, and for about 1 s after them.

## Wrong guesses

- **The scheduler's ramp, or a backoff.** Every queue was empty within 1.7 s.
- **Five servers fit on 8 cores.** They were saturated, and after the second storm queries planned for over 1 s without a gap, so the hot tables stayed stale.
