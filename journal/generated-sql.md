# Generated SQL

## Problem

The ClickHouse history test passed at 321071d, which ignores row policies, loses acknowledged deletes and hangs in an
outage. It had one engine, one disk, no view and one client for each table. It never paused a writer, kept kills away from
`ATTACH PARTITION`, and accepted any subset of rows after a failed statement.

## Design

| Question | Options | Choice |
|---|---|---|
| Reference | A local disk in lockstep; a model | A model, since concurrent statements and faults order differently on two servers. `--local-disk` checks the model against ClickHouse. |
| Concurrency | A search for a linearization; clients on disjoint keys | Disjoint keys, through shared and exclusive claims on partitions. Each key then has one sequence of versions, and an answer is checked by a fixed point, with no search. Two operations race on one key on purpose; their result is read once, and must then stay. |
| Failed statements | Retry each one; read the outcome | Read it after the recovery, and compare it with a local disk's guarantee. A retry hides a partial effect. Only DDL and deduplicated inserts are retried. |
| Doubtful definitions | A list of expected refusals; "refused or wholly pooled" | The second. It holds whatever the classifier decides. |
| Mix | Every operation in every script; a random subset | Both: a third of the tables have every operation. |
| Long faults | Constant rate; slow down | Clients slow down twelvefold 2.5 s after the latest event, and new clients keep arriving. |

## What it finds at 321071d

| Fault | Check | Scripts |
|---|---|---|
| A follower ignores a row policy | `row_policy` | 2 of 24 |
| A table vanishes after a restart of only the member | `not_current` | 2 of 24 |
| The old writer lacks its tables during a promotion | `went_back` | 2 of 24 |
| A paused member exits after a promotion | `process_exit` | 3 of 24 |
| A query without a table stops reclamation | `not_reclaimed` | 4 of 24 |
| A follower shows half of a `MOVE PARTITION`, which nobody had reported | `partial_statement` | 8 of 24 |
| Followers lack tiered, encrypted and `Log` tables, and parameterized views | `not_current` | 8 of 12 |
| Concurrent mutations are lost | `lost_statement` | 1 of 8, narrowed |
| A `ReplacingMergeTree` changes its value in a restart | `went_back` | 1 of 8, narrowed |
| Statements hang in an outage | `outage_wait` | 3 of 3, narrowed |
| Frozen parts are lost | `lost_frozen_part` | 4 of 8, narrowed |
| Old and new rows during a paused `REPLACE PARTITION` | `partial_statement` | 1 of 8, narrowed |

The 24 scripts left out the definitions that fail at once. "Narrowed" means with `--fault` and `--operation`.

It does not generate `Distributed` tables, system logs, power loss, a restored head, column grants or another Unix user.

## ClickHouse 26.7.2 on a local disk

| Behaviour | Evidence | Consequence |
|---|---|---|
| A lightweight `UPDATE` beside a `DELETE` is acknowledged and lost. | 6 of 10 scripts; 0 of 16 once it ran alone | It claims the whole table. |
| A mutation that is registered after a later one has been applied is acknowledged and skipped. | Once under load; 4 of 5 runs with a delay after its rename | Outside the mount, which orders them, a table gets one mutation at a time. |
| With `MOVE PARTITION` between tables, a lightweight `UPDATE` is lost or changes other rows. | 4 of 10 scripts | Such tables exchange no parts. |
| A killed lightweight `UPDATE` remains in some partitions. | 1 of 99 partitions | It counts as an insert into each. |
| A partition statement cancels a merge or mutation, whose statement then fails. | 2 of 24 scripts, for mutations | The error is allowed, and the outcome is still checked. |
| A partition with unapplied patches cannot be moved. `FREEZE` can find `increment.txt` empty. | 2 and 1 of 24 scripts | Likewise. |
| `CHECK TABLE` calls a projection's `columns_substreams.txt` unexpected. | 1 of 60 scripts | That message is ignored. |
| A `Set` or `Join` table shows the rows of a failed `INSERT` until its next load. | Always | Its statements are retried, and only the reader is checked for the keys of unfinished or repeated ones. |
| `EXCHANGE TABLES` changes `_table` during a query. | 3 of 280 scripts | Only the reader filters by `_table`. |
| `DETACH TABLE` hides the table before it stores the flag, so a kill brings the table back. | With the flag's creation delayed | A `DETACH` that a crash interrupts may be reverted once, as a whole. |
| On an encrypted disk, the deduplication log is buffered, so a retry after a kill duplicates the rows. | Seed 1001640. Without the pool, 10 of 10 acknowledged inserts, and 0 of 10 on a plain disk | A failed insert into such a table is not retried. Its outcome is read and checked. |
| An `Alias` ignores its target's row policy. | Always | The alias gets the policy too. |
| A column that is renamed during a merge reads as zeros. | The earlier test; not measured again | Such tables have no background merges. |

## Open

With seven scripts at once on 8 cores, 55 of 1,965 failed at f4a7b60, 25 of 2,048 at e87e490, and 8 of 1,500 at 9f31ba9.
Five of those eight are the inner table that efdad9e keeps with its view, and a706575 addresses one more.

These faults remain. Their causes come from logs, and few were replayed.

| Fault | Seeds |
|---|---|
| On saturated cores, beside constant mutations or Log inserts, a returning server is not ready within 30 s. Reloads keep a server with [under a fifth of a core](table-replacement.md#a-server-without-cpu-time) over 5 s behind. 26 replays passed. | 404444, 404446, narrowed to failovers, DDL and mutations |
| Some DDL waits through an outage, as do most kinds of commit in flight in a local database. `availability.py` exempts and counts these. | 8 of 128 outage scripts |
| After two promotions with restarts of both members, blobs of dropped tables remained. The cause is unknown. | 1 of those; 0 of 8 replays, and of 100 later scripts |
| A table is absent for a moment if its server is promoted again before its demotion has ended. `promote` waits 10 s for that. | None since it also waits after a resume |
| Inserts into a local database that began 0.1 s after an outage's start waited through it. | 810925 |
| With 13 scripts on 8 cores, a mutation was cancelled only after 14 s of an outage, and a promotion beside constant mutations took 78 s to recover. The causes are unknown. | 810960; 902013 |
| A follower's `SELECT` returned no rows and no error, just as the agent sent a `KILL QUERY`. On a local disk too, the embedded build returned an empty or partial result for 201 of 2,831 short queries that a `KILL QUERY` affected. | 612311, with `--fault outage`; 0 of 8 replays |
| `DROP TABLE ... SYNC` of a local table waited through an outage. The cause is unknown. | 612246, with `--fault outage` |
| A paused former writer returns no rows of a TinyLog table. `FeedApplier::update_node` may remove a file that the new writer has changed, instead of retaining it, but two unit tests of that guess passed. | 1202528 |
| A table is absent for 0.1 s on a former writer, which then retains its blobs. `inherit_handovers` lists the demotions once, perhaps before a pending commit is rejected. | 1201253 |
| A former writer's Log table gives `EAGAIN` until its demotion. `revert_names` marks a rejected, identical rewrite of `sizes.json` as failed. | 1103470 |
| ClickHouse acknowledges a statement that waits for its mutation when its table is detached. A demotion cancels those first, but only if their text names the table plainly. | 1001448, before that cancellation |
| A promotion does not order two refreshable views, so one that reads the other's target can fail its first refresh. | From the code |

## Wrong guesses

- "A former writer with current rows has been demoted" is false (seed 810960). The exchange of a view can follow, and fails a table pattern. Recovery now includes it.
- "A reader sends no PUT for a blob" is false. A follower or the collector completes the PUT of a blob that a stalled
  writer's head carries. The check now counts the blobs that the reader creates.
- Garbled answers came from the embedded library, which prepends a failed query's partial output to the next result.
- A paused ClickHouse ended without a log: the kernel sends SIGHUP to an orphaned process group with a stopped process.
