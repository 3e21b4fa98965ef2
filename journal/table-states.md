# One state machine for each table

[The reconciler](../src/clickhouse/reconciler/README.md) describes the result.

## Problem

A table's state was spread over 12 sets of five classes in the agent, and 12 maps of four classes in the mount. They polled each other every 5 ms.
Restores and reloads shared one lock and one batch, so [a long query blocked unrelated tables](bugs/long_query_delays_other_reloads.md). Promotions
started up to 64 loads at once, and a table of 13 parts waited 66 s behind large ones. Only real processes could test any of it.

## Design

| Option | Result |
|---|---|
| One coroutine for each table | Cancellation stays implicit in each suspension point, and a simulation needs a ClickHouse that parses SQL. Not built. |
| One record, keyed by name or by UUID | A `RENAME` moves an instance to another name, and a demoted instance can outlive its name. So there are two. |
| A list of prerequisites for each step | Quadratic in a group's views, and a cancelled step in the middle of a chain would release its successors. |
| **A pure state machine whose steps have stages (chosen)** | A step follows the lower stages of its group, whichever of them are cancelled. |
| One freeze and one resume for each group | Each lists all the member's refs. So one such action runs at a time, for all groups that are ready. |

`Placeholders`, `DefinitionsInDoubt` and the stubs of `TableSwaps` remain: they emulate files, and hold no transition. `Replica` remains as the executor
of a follower's updates. The code has grown by about 1,700 lines instead of shrinking by 1,300: the states that were implicit in coroutines are now written out, and the order of loads, the batches and the cancellation are new.

The simulation runs 300 seeds in about 2 s, and 4,000 passed once. It fails for each of seven mutants: without the wait for a demotion, for an unload, for a stage,
for a cancelled step or for a subquery's table, with one batch for all suspensions, and with a delay of refreshable views that ignores indirect waits.
It models the executors, so it does not check their statements. It assumes that no table becomes doubtful between ClickHouse's restart and the end of an earlier unload.

## A failover

The successor has every part loaded, but in tables with another UUID on read-only disks.

| Option | Result |
|---|---|
| Switch the loaded table in place | Not built. The UUID names the directory, and the follower's definition has other settings and a read-only disk, on which ClickHouse refuses `ALTER`. |
| Keep the writable table loaded ahead | Not built. `SYSTEM RESTART DISK` rescans only tables whose disks are all read-only, so the copy is useless after the table's next insert. |
| **Load in the order of demand, and then of size (chosen)** | See the figures below. |

| 100,000 parts in 1,000 tables, single runs on 32 cores | Largest table, which was requested | Smallest | All |
|---|---|---|---|
| Ordered loads, at a load average of 140 | 12.1 s | 4.0 s | 54 s |
| A requested large load limits the others, at about 100 | 10.2 s | 4.0 s | 62 s |
| The same without other work, with the listing below, and with an experiment on [part loads](part-loads.md) that was then reverted | 8.1 s | 4.3 s | 39 s |

The targets of 5 and 12 s are missed. The acceptance ends after about 4 s, and in the loaded runs a part's load took 3.6 to 4.2 ms of CPU in both processes.

Each exchange lists the running queries inside its hold. After a conflict it also lists the views, which took 14 s: the reader's start had left 1,000
replaced placeholders, and the read of each definition waited for the mutex that the exchanges hold. The listing now omits them.

## A planned promotion

The old writer makes each table read-only with an `ALTER` that the mount refuses. That refusal came after a check that read all the new writer's definitions from the
bucket, under the database's mutex: 0.45 s for each of 1,000 tables, so the new writer waited its full 10 s, and the old one was stale for minutes.

For the reason above, a table cannot be loaded before its handover. So the tables move in batches, each sized from the last one's load time, and each planned from the current
definitions. A batch has no pattern, so it leaves no succession in the catalog. Batches lengthen the command, and a failed one is no longer without effect.
A table's pause is at least its own load. With 20,000 parts, the largest and the smallest table paused for 3.3 and 0.6 s instead of 13.6 and 12.2 s, and the command took 72 s instead of 57 s
(single runs at a load average above 100; the earlier one also had the slow refusal). No run with 100,000 parts was completed.

## A writer's start

ClickHouse answers nothing until it has loaded every table. The commit "Hand tables over in batches, and mask large tables at a writer's start" masks all but 5,000 parts, and promotes the others.
With 20,000 parts and an empty disk, a small table answered after 8.7 s instead of 20.4 s, and all after 23.0 s instead of 20.7 s (single runs at a load average above 100).

It was reverted. Of 24 kinds of statement on a mask, `BACKUP` [stored no rows](bugs/backup_omits_masked_table.md), `TRUNCATE ALL TABLES` [did nothing](bugs/truncate_all_tables_skips_masked_table.md),
and `SYSTEM STOP MERGES` applied to the mask; all three succeeded. Only the first makes a call to the mount. `async_load_databases` would be exact, but a followed table that is still
loading misses a refresh.

## Two delays that remain

- With all blob reads throttled, 32 queries of one column failed after 12.3 to 13.5 s, at a load average above 200. They wait for one locked page, so the mount sees one read at a time.
  Each needs a round of the agent: 200 listings took 4.1 s, 148 checks of the uncompressed cache 1.2 s, and 21 stack traces 0.9 s. Failing an identified thread's reads
  without a new listing would shorten that. It was not tried, because a mistake there is a wrong answer.
- A history had one mutation that took 69 s across a failover, and its log was not kept. In seven faults with failovers under continuous mutations, each statement ended within a second of its
  fault's end. ClickHouse doubles a failed mutation's delay, which reaches 65.5 s after 16 failures, so that is a possible cause. The agent now also resets the delay after a placeholder's exchange.
