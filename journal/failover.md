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

## Open

A former writer that returns under load is demoted slowly if clients poll its stale tables: with 30 such clients, 250 tables took
minutes. `/readyz?read` therefore fails until the demotion has ended.

## HAProxy

`on-marked-down shutdown-sessions` on a `/readyz` check would end the statements that survive a member's restart. Without it, a
request to a stopped machine hangs. So each server has a second tier that checks ClickHouse itself and ends its sessions, and the
first tier repeats a query that has lost its reader.
