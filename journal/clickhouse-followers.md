# How a follower's ClickHouse tracks the writer

A read-only MergeTree table can rescan its directory. The rescan only adds parts, activates them one by
one in partition order, skips a part that it cannot read, and never reloads the definition or the
mutations. The goal was that each answer of a follower equals a state that the writer's table had.

## Options

| Option | Result |
|---|---|
| The live directory with `refresh_parts_interval=1`, paused at each new definition | A prototype. Lag 1.0 to 3.2 s. 1 to 2% of queries during REPLACE PARTITION lacked the partition. 1,000 idle tables cost 0.46 cores. |
| A new table for every change: ATTACH on a frozen view, EXCHANGE | Exact, but each insert loads every part again, and empties the table's mark and index caches. Not built alone. |
| Views that the agent fills, with `SYSTEM RESTART DISK` after each safe step, and a new table otherwise | Chosen. An idle table costs nothing. |

[Replacing a table under running queries](table-replacement.md) explains the EXCHANGE.

`SYSTEM RESTART DISK` rescans every table of a disk, so the tables need many disks.

| Disks | Result |
|---|---|
| One per table, by `disk = disk(type = local, ...)` | Such a disk is never found to be read-only, so ATTACH tries to create `detached/`. |
| Many with one path | ClickHouse refuses to start. |
| 256 in the configuration, each with its directory | Chosen. ClickHouse starts in 0.48 s, against 0.3 to 0.5 s with two. With 1,000 tables a refresh takes 5.3 ms of CPU, where `SELECT 1` takes 4.4. |

## Noticing a skipped part

The first version asked `system.parts` after each refresh. With 1,000 tables that took 14.6 ms of CPU,
three times the refresh. Now the agent reads a part's metadata files itself before it shows the part,
which also warms the cache. A listing of `system.tables` every 5 s (18 ms) catches the remaining cases.

That left two faults. A load also reads the first column's marks. With those damaged, a follower showed the first and the third
of three inserts; the agent now reads them too. And after an outage the listing found 8 of 9 parts, and removed the table
until its reload. We suspected a failed read, but the reads of the agent's own statements wait. The agent's `SYSTEM START CLEANUP`
had made ClickHouse deactivate an empty part. Followed tables now have `remove_empty_parts = 0`, and a table that lacks a part
is removed only if its reload fails.

## Releasing what ClickHouse has replaced

The first version released a table or part once every query that was older than its replacement had ended. One long
query, even on no table, then pinned every version. Now `DROP TABLE ... SYNC` returns when a replaced table is unused,
and `system.parts.refcount` tells that of a part. The oldest query's age remains as the cheap first test for parts.

## Work per change

A mutation costs one reload, for its entry, and then refreshes: at most two loads of each part. With a reload
per transaction, a mutation of 100 parts loaded each 8 times. A new definition, as of `ADD COLUMN`, still costs one reload:
ClickHouse refuses `ALTER` on a read-only disk.

`DROP PARTITION` covers each part with an empty one, and a refresh would activate those one by one. So the view shows one of them
under a name that spans them all: one load. The writer then drops its empty parts, also those that a TTL has left, and no refresh removes a part.
The follower retains them instead, up to 16 or an eighth of its parts. It reloads if a dropped part has rows, or a new part overlaps a retained one.
A retained part first pinned its blob, so the table was reloaded after 15 s, and daily retention [loaded every part](bugs/drop_partition_makes_reader_unready.md).
Now the view has a copy of its files. Beyond the limit, the reloads cost at most 8 loads for each retained part.

A refresh leaves each covered part in ClickHouse's memory, in the state `Deleting`. So a table is also reloaded after
1,000 covered parts, or twice its active parts if that is more, and [all tables together](#a-readers-memory) have a limit.

## The cost of a refresh

A refresh listed every part of every table on its disk: 108 ms for a table of 13,359 parts. The partitions of one `INSERT` need one refresh
each, to keep the writer's order, so 100 partitions had a lag of 9.2 s.

| Option | Result |
|---|---|
| One refresh for the whole `INSERT` | ClickHouse activates partitions in the order of a hash table, so queries would see states that the writer never had. Not built. |
| A disk of its own for each large table | It spares only the neighbours. Not built. |
| **List only the new parts** | A refresh never removes a part, so it needs no other. The lag is 0.36 s, and an insert costs the same at 13 and at 13,359 parts. |

A load of the same directory, as at a restart, must see every part. It first looks up `format_version.txt`, which ends the limit. The agent sets the next
limit only after `system.tables` has had the table and [one complete refresh has followed](bugs/refresh_during_attach_omits_parts.md), and the mount accepts it only if no lookup has come since. A version of ClickHouse without that lookup gets no limit.

Retention under load still reloaded the busiest tables: 27,578 loads of 100,000 parts. The drop of a table's newest part lets a restarted
writer reuse its step number, so the next transaction with several parts was a reload. Inserts are now exempt, unless a staged one has vanished: 2,511 loads.

## A reader's memory

A reader's ClickHouse grew by 280 MiB in 20 minutes. The cause is the covered parts, 14 KB each: a refresh marks them `Deleting` and never frees
them. Neither a long `old_parts_lifetime` nor `SYSTEM START CLEANUP` changes that, so only a reload does. The limit of 20,000 was five times
that server's active parts, and it reloaded the table with the most, whatever that cost.

Now the limit is 4,000, or an eighth of the cost of reloading everything. The first table is that with the highest sum of covered parts over time, for its cost.

| 200 tables, 4,000 parts, 40 inserts a second; one run each on a busy machine | ClickHouse's MiB after each 90 s | Its CPU seconds and loads in the last 90 s |
|---|---|---|
| 20,000 covered parts | 251, 304, 342, 380, 421, 456, 482, 493 | 38; 6,089 |
| 4,000 | 245, 265, 283, 282, 289, 295, 294, 304 | 37; 7,767 |

Before the first run reached its limit, it took 23 to 27 s. The member grew to about 600 MiB in both runs, and by under 15 MiB in each of the last two intervals.

## The order of loads

All replicas started at once, and each `EXCHANGE` queued behind every `ATTACH`. So a table of 13 parts answered after 52 s of a start of 73 s.
Now a queue admits 2 large tables, and 256 small ones with at most 4,000 parts. A table that `/readyz?read=TABLE` has named is first, then
the smallest. On the same busy machine, that table answered after 10 s of 93 s. The limit of promotions, 16 small tables, would
serialize their round trips to the store. On 32 quiet cores, and with [part images](part-loads.md), the table answers after 6.4 to 6.9 s, of which
the member's start takes 3.1 s.

With 10,000 tables of one part, a table took 73 FUSE calls, 41 of them outside its part, and two statements. Six were lookups of the databases' symlinks,
which the kernel now caches; that gain was not timed.

## A server's start

A follower's definitions end with the mount, and a handover removes the former writer's. A ClickHouse that started then
answered before the agent had attached its tables, and a `Merge` table silently lacked their rows: 7 of 2,048 generated
scripts, although the check exempted most such answers.

| Option | Result |
|---|---|
| Hold or refuse users' queries | They make no call to the mount. A setting would cover one profile, and need a reload of the configuration. Not built. |
| Give ClickHouse the real definitions | One table that it cannot load, for a damaged part or a missing function, would prevent every start. Not built. |
| A placeholder for each table, which the agent exchanges | Chosen. A table that cannot be attached keeps failing its queries. |

| Placeholder | Error of `SELECT id` |
|---|---|
| A view that throws; a parameterized view | `UNKNOWN_IDENTIFIER` |
| An `Alias` of nothing | `UNKNOWN_DATABASE` |
| A view with an `ALIAS` column whose scalar subquery throws | Our message. Chosen. |

A dictionary's placeholder is that dictionary with a source that throws. With none or a view, a server whose own table
has `dictGet` in its TTL could never start. That remains so for a definition above 2,880 bytes, which is not in its ref's attributes.

The mount takes a process's first listing of `metadata/` for a start, unless the process that last checked the disk is another and still runs.
Until ClickHouse answers, a handover leaves a placeholder too. A table that was handed over lists the parts that it had,
because ClickHouse may have read its definition already. Its deduplication log still opens for appending; without that, 2 of 11 starts
that we paused across a promotion failed. A promoted table appears about 200 ms before it is writable, and a `mkdir` of its load failed a start too,
so the open of its definition waits.

| 1,000 tables, at a load average of 65 on 32 cores | ClickHouse's start, s | Then until `/readyz?read`, s |
|---|---|---|
| No placeholders | 0.7, 0.8 | 3.7, 3.9 |
| A lookup, `ATTACH`, `EXCHANGE` and `DROP` for each | 1.2 | 10.4 |
| The UUID from the mount, and the drops afterwards, which take 25 s. Chosen. | 0.8, 1.1 | 3.0, 5.9 |

## Wrong guesses

- **A transaction's parts can be loaded in block order.** DROP PARTITION commits the deferred rename of
  the insert before it, and its covering part has the lower block. The history check saw the drop without
  the insert. Inserts now go first.
- **The block that REPLACE PARTITION reserves tells it from ATTACH PARTITION FROM.** A dropped part leaves
  the same gap, which stalled a restarted follower. A timeout bounded the stall, but then a longer outage
  showed old and new rows together. The next version moved the timeout to the writer, which cleared the parts' flag
  after 1.25 s, so a paused ClickHouse showed both again. Now the writer clears it only on [evidence](statement-model.md),
  and the follower takes a flagged part for absent.
- **A column that read as zeros during RENAME COLUMN was our fault.** ClickHouse 26.7.2 does the same on
  a local disk, within 20 s of a loop that starts merges while a rename is pending.
- **ATTACH PARTITION is atomic on the writer.** On a local disk, queries see its parts one by one.
- **A promoted or restored table can be loaded by `ATTACH TABLE d.t`.** ClickHouse refuses a UUID that
  it did not see at startup, so that server restarts.
- **`CREATE OR REPLACE TABLE` can replace ATTACH and EXCHANGE.** It works, but its temporary table is in
  the user's database, where a `Merge` table could count it twice.
- **A failed read fails the query.** The history check saw zeros from a reader whose member was being
  killed. `pread` had returned `ENOTCONN`; with `EIO` injected on a local disk, the embedded build also
  answers with defaults for a wide part's column. See [failed reads](failed-reads.md).
- **A `Distributed` table has no data.** It queues inserts in a directory named by its UUID, which each reload changes.
  A stable UUID cannot be attached twice for an EXCHANGE, and the queue would still be lost with the disk. So nothing is queued.
- **A definition that needed a session setting needs it at ATTACH.** Of 14 tried, only a projection with positional keys and a
  text above `max_query_size` did. Not even its writer can attach the first again, so it is refused.
- **A Log table's files are consistent whenever a follower first sees them.** Appended files can be committed before `sizes.json`.
  A running follower waits for that file, but a new one, or a demoted writer, showed the unfinished INSERT. A view now ends each
  file at its recorded size. Committing the files together would not have covered the pools that already have such files.
