# Automatic failover

A lost writer cost 23 s and three manual steps. The targets are 3 s until its busiest tables accept an INSERT through a load
balancer, and 5 s for all 250.

## Options

| Option | Result |
|---|---|
| Promote when the lease ends | 25 s, and every long outage would start a race between the remount and the promotion. |
| A standby of the same member | Its ClickHouse cannot run before it has the lease, so the machine idles and starts cold. |
| A follower as the [successor](successor.md), which fences with a handover (chosen) | No new format, and the spare is a warm reader. |

## Safety and detection are separate

The promises and the conditional PUT make a failover safe (`spec/failover.pml`: 6.7 million states, five mutants). They do not
make it necessary: a holder whose lease an outage has ended requests no promises, and its head still names the successor. So the
successor also probes, and any process of that member answers, even one that has not opened the pool. The cost is that a member
which restarts and crashes within every timeout keeps its tables, and so does one that alone cannot reach the store.

- A stale successor cannot just refuse promises. In an outage every successor is stale, and each writer would lapse after 1.5 s
  instead of 15 s. It asks to be removed instead.
- There is no hold-down time. Each move needs a new silence of the current writer, and a delay would only prolong a second failure.
- A candidate that was not the successor read the writer's head with every probe, eight times per timeout. Two simulator seeds
  exceeded their request budget. While no failover is due, it now reads at most twice a second.
- The default timeout is 1.5 s, because the fence and the acceptance take another 0.65 s on the `s3` profile.

## Where the time went

One writer with 250 tables, both processes stopped with SIGSTOP, no other clients. These are single runs on 32 cores with a load
average of 110 to 150, where `SELECT 1` took 3.5 to 6.4 ms.

| | Handover accepted | First INSERT | All tables |
|---|---|---|---|
| First version | 3.0 s | 4.0 s | 14.5 s |
| With the changes below | 2.2 s | 3.0 s | 8.3 s |

| Change | Gain |
|---|---|
| The verdict on the last batch does not ask the silent holder. Confirming that batch during the timeout had raced with the fence, which then failed its condition. | 0.7 s |
| The [barrier](table-replacement.md) reads raw columns of `system.processes`, and classifies the queries itself. | A listing takes 3.2 ms instead of 8.4 ms at best, and 7 ms instead of 23 ms in the median. |
| The follower's old tables are dropped after the promotion, and 32 tables load at once. | Not measured alone. |
| While other tables wait, a table's first six holds end at once on a conflict. An INSERT's target is no conflict. | Under load, with all changes: from 9.3 s to 3.5 and 7.5 s for the busiest tables, and from 38 s to 10.6 and 20 s for all. |
| Rejected: ten such holds, each followed by a pause and an immediate retry. | 3.8 s and 12 s, which is within the noise. |

The exchanges remain serial, at 6 ms each at best and 18 ms in the median. One statement can exchange several tables, but it releases
the database's mutex between them, so each still needs its own listing.

The load was `bench/measure_clickhouse_fleet.py --writers 1 --readers 2 --tables 250 --insert-rate 8 --duration 8`, with 100 queries a second.
Both targets were missed, and no quiet run was made. A planned promotion took 17 s, with 5.2 s between two inserts into the busiest
table and no failed query. With a lost reader no query failed, and the p99 went from 197 to 218 ms.

## The promotion of 250 tables

The same load on 8 cores without other work, in single runs unless a row has several. Each row adds to the previous one. Times are in seconds.

| | Lost writer: busiest tables | All tables | `promote`: interval between inserts |
|---|---|---|---|
| Before | 3.6 | 7.0 | 2.2 |
| The view disks share one directory | 3.1 | 6.3 | 2.0 |
| Exchanges in the order of the tables' priority; views listed beside them; four tables prepared at once | 3.0 | 6.3 | 1.2 |
| The next EXCHANGE starts during a hold; no DROP for 10 s | 3.1 | 5.7 | 1.6 |
| The first tables try without a listing of views | 3.1 | 6.3 | 1.3 |
| Rejected: eight tables prepared at once | 2.9, 3.6 | 7.4, 8.0 | 3.3, 3.2 |
| Rejected: two | 3.1, 2.8 | 7.6, 7.0 | 1.8, 2.0 |
| The first build again, alternately with the next row | 3.4, 3.5 | 7.1, 7.5 | 2.0, 2.0 |
| The chosen build, with four | 2.8, 2.9 | 6.1, 7.1 | 1.4, 1.3 |

ClickHouse searches every other disk for orphaned parts when it loads a table. Those 512 lookups saturated the mount's thread, and an ATTACH took 139 ms.

| Option | Result |
|---|---|
| `search_orphaned_parts_disks = 'none'` in the configuration | Local tables would lose that check. |
| The same in the promoted definition | The next ALTER would store it. |
| Negative entries alone | Each disk still needs one of its two lookups. |
| Each disk's `store` is a symlink to one directory, with negative entries (chosen) | An ATTACH takes 31 ms. |

Of a failover, 1.6 s are the timeout, 0.55 s the fence and the acceptance, and 0.15 s the commit of the recovered inserts. Each table then takes
about 11 ms: its five statements contend for the mutexes of two databases, and the listing inside the hold takes 5 ms, where `SELECT 1` takes 3.5.
A planned promotion hands all tables over at once, so its last table refuses inserts for 6 to 7 s.

## Open

A former writer that returns under load is demoted slowly if clients poll its stale tables: with 30 such clients, 250 tables took
minutes. `/readyz?read` therefore fails until the demotion has ended.

## HAProxy

`on-marked-down shutdown-sessions` on a `/readyz` check would end the statements that survive a member's restart. Without it, a
request to a stopped machine hangs. So each server has a second tier that checks ClickHouse itself and ends its sessions, and the
first tier repeats a query that has lost its reader.
