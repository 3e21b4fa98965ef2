# Histories of the SQL endpoint

An independent, model-run test: its author had written none of the code. The endpoint had only scripted tests before.
[The tool's README](../tests/system/endpoint_history/README.md) has the command, the workload and the faults.

## The promises

| Source | Promise | Check |
|---|---|---|
| Promise 1 | An acknowledged statement survives any kill, stall, lost disk or promotion. | `lost_statement`, also after every server has lost its disk |
| Promise 2 | No write becomes visible after its lease has lapsed, and a table has one writer. | Only their consequences: `divergent_order`, `went_back`, `lost_statement`. The API's history has `LATE_WRITE_IS_VOID` and `SINGLE_WRITER`. |
| Promise 3 | A part is whole or absent. A follower shows only states that the writer had, and never returns to an earlier one. Two tables of one name are never mixed. | `unknown_state`, `partial_statement`, `reordered_statements`, `divergent_order`, `went_back` |
| Promise 4 | An outage gives explicit, transient errors, and never looks like an absent table. | `permanent_error`, `unclassified_error`, `timeout_error`, `lost_statement` |
| Promise 4 | Within 30 s, without a restart, every server serves every table. | `recovery`, `error_without_fault`, `exception` |
| Endpoint | A consistent read, `blobpool_sync`, `INSERT ... SELECT` and `CREATE ... AS SELECT` see every acknowledged statement. | `lost_statement` |
| Endpoint | A write is never sent twice. With a deduplication window, a retry takes effect once, in a view's target too. | `duplicate_rows` |
| Endpoint | A `transient` error has had no effect. | `refused_insert_has_effect`, `unknown_state` |
| Endpoint | A planned promotion or a rolling restart fails no statement. | `error_in_planned_change` |

Not checked: TLS, users and host restrictions, Kafka, Log tables, snapshots, `--sql-convert`, `--clickhouse-deferred-deduplication`, and that a writer's loss fails only
the statements sent to it. A partition blocks the connections to a server, but not those from only one.

## Design

| Question | Option | Verdict |
|---|---|---|
| Which tool? | More interfaces in the generated SQL | Its clients name the writer, and resolve an unknown outcome by reading there. |
| | **New clients and faults, with that tool's checker and the API history's store faults** | That checker visits every operation for each answer, so a table is retired after 60 inserts. That also provides the DDL. |
| An unknown outcome | Read until it is decided | A late commit can contradict the read. |
| | **Decide afterwards** | An insert that any answer shows must be in the final reads. Other statements are idempotent, and are repeated until they succeed. |
| Clients | A fixed number | The first version. All of them soon waited on a paused writer, so its successor acknowledged nothing that a read could miss. |
| | **More arrive while others wait** | Consistent reads also go to paused servers, which answer when they resume. |
| In CI | One short run | Not added: a run takes minutes, and its limits assume idle cores. The checks' own tests run there. |

Each check fails on a planted record. Three changed clients also failed on real processes, beside reset connections: without the consistency setting, 7 tables had `lost_statement`;
with retries but no window, 4 had `duplicate_rows`; and with every error taken as `transient`, 3 had `refused_insert_has_effect`.

## Runs

All ran on 16 to 20 shared cores with a load average of 70 to 280, so the recovery times are upper bounds. They include three inserts of each pipeline, which take 2 to 3 s.
Every planned fault fired. Seeds 1 and 2 had a fixed number of clients, and 1 to 3 had no `Distributed` table or reused name. Up to seed 10, a second reader followed the writers directly.

| Commit | Seed | Setup | Statements | Acknowledged writes | Answers (consistent) | Faults | Longest recovery | Violations |
|---|---|---|---|---|---|---|---|---|
| 5024d35f | 1 | Every fault | 17,079 | 3,477 | 11,881 (4,487) | 29 | 7.1 s | 0 |
| 5024d35f | 2 | Planned changes, 2 readers | 28,557 | 5,181 | 22,292 (7,738) | 21 | 5.8 s | 0 |
| 5024d35f | 3 | Pauses, partitions, late writes, combinations | 20,612 | 4,168 | 13,655 (6,366) | 25 | 9.0 s | 0 |
| 3def2ba0 | 4 | No store latency | 7,988 | 2,173 | 5,498 (3,299) | 7 | 2.6 s | 0 |
| 3def2ba0 | 5 | Every fault, `s3-strict`, 2 readers | 38,871 | 5,834 | 28,379 (11,099) | 31 | 22.5 s | 1 permanent error |
| 3def2ba0 | 6 | 10,000 parts | 24,617 | 4,865 | 16,066 (7,646) | 13 | 53.6 s | 1 permanent error, 7 slow recoveries |
| 3384b2e1, before its rebase | 8 | 10,000 parts | 12,149 | 2,401 | 7,784 (3,862) | 11 | 22.8 s | 1 stale read |
| The same | 9 | Failovers with a slow catalog | 5,078 | 960 | 3,718 (1,525) | 6 | 6.5 s | 0 |
| a7b43ccc | 10 | Failovers and kills, 2,000 parts, 2 readers | 37,056 | 5,545 | 29,130 (10,366) | 29 | 9.2 s | 0 |
| e2e7e8d2 | 11 | Every fault, a relay; stopped after 11 faults, and its answers are not checked | | | | 11 | 145.5 s | 6 slow recoveries |
| 593bbcbb | 11 | 12 kinds of fault, a relay, `s3-strict` | 14,115 | 2,265 | 11,037 (3,854) | 13 | 8.7 s | 0 |
| 593bbcbb | 13 | 10,000 parts | 11,944 | 2,195 | 7,490 (3,490) | 10 | 14.7 s | 0 |
| ea1d6c78 | 14 | 12 kinds of fault, a relay | 17,554 | 3,057 | 13,469 (4,915) | 13 | 7.4 s | 0 |
| 839a8251 | 15 | Promotions, failovers, pauses and a partition | 8,068 | 1,634 | 6,077 (2,668) | 9 | 6.4 s | 0 |

The API and the gateway ran with the [history checker](../tests/system/history/README.md), on `s3-strict`:

| Commit | Seed | Writes (acknowledged) | Reads | Faults | Longest recovery | Violations |
|---|---|---|---|---|---|---|
| 5024d35f | 7001 | 7,942 (5,549) | 36,404 | 32 | 6.5 s | 0 |
| 593bbcbb | 7002 | 6,910 (4,887) | 32,455 | 32 | 6.5 s | 0 |

## Findings

No acknowledged row was lost or duplicated.

| Finding | Outcome |
|---|---|
| [A consistent read in a failover lacked the old writer's last insert](bugs/consistent_read_precedes_promotion_recovery.md). | Fixed. Delaying the catalog's replies did not reproduce it in five failovers; its test is in virtual time. |
| [An insert into a `Distributed` table got a permanent error in a promotion](bugs/shard_promotion_gives_permanent_error.md). | Fixed. |
| [Behind a relay, consistent reads never finished](bugs/relayed_consistent_read_starves.md). | Fixed. |
| `SYSTEM STOP MERGES` got `transient` while one server was down, although it had stopped the writer's merges. A directed test found it. | Fixed in 1027f2fa. |
| Seven recoveries of seed 6 took 31 to 54 s. | They included the probe's own query of all 100 tables, which took 4 to 26 s and delayed the reloads. Two, after failovers, had taken 37 s before it began, at a load average of 150. Seeds 8 and 13 have a cheap probe, and did not repeat them, but the machine's load was lower too. |
| While a failover loads many tables, a consistent read waits 10 s on its own server before it tries another, and `CREATE` and `INSERT ... SELECT` wait for all of the new writer's tables: 24 s with 10,000 parts. | Open. The manual states that these wait while any table is being reloaded. |

A wrong guess: the log named a waiting `blobpool_sync` as the query that delayed a promotion, which looked like a deadlock. That query is past its planning, and can
delay only an attempt that has not listed the views yet.
