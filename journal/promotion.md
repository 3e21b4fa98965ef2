# Promotion

[The catalog](catalog.md) has replaced the handovers of patterns, their pruning, and the grants and rename records below. [One state machine for each table](table-states.md) now orders the steps.

## Problem

Promotion was an edit of the follow rules in each process's memory. A new writer that restarted with
its old flags followed the old writer again, and replicated its drops of obsolete parts. Nothing
stopped a returning old writer. `tests/system/test_promotion.py` has these sequences.

The options below were compared by reasoning; only the chosen ones were built.

## What a handover names

| Option | Result |
|---|---|
| The existing tables, each with a term | A table that the new writer creates afterwards reaches no reader, and the old writer can create it too. |
| Only a pattern | A promoted reader usually follows every writer. With `*`, a follower of one old writer would copy the whole fleet's refs. |
| A pattern, less the existing tables of other writers (chosen) | Exclusions take 8 bytes each: 24 KB for 3,000 tables. Tables that other writers create later still arrive through the new writer, as in any chain. |

A pattern has no single table whose term it could increment, so terms are a Lamport clock over all
handovers. For one table this is the order that `spec/handover.pml` checks.

## Where it is stored

The pool's state alone cannot order a handover against the old writer's commits, because a condition
covers one key. The old writer's log alone disappears with `member drop`, and forgets the handover if
an earlier head is restored. So the log decides, followers copy it, and the new writer also copies it
to the pool's state, for two more round trips. That object is polled, so it is compressed once it has
handovers. Writers are recorded by name: a dropped
member that restarts with its old flags gets a new namespace, and must still be refused.

## A new writer that dies before it accepts

The first rule was that only an accepted table can be handed on. Then nobody could write the table
until that member returned. Instead, a handover inherits the unaccepted ones before it, and its new
writer catches up with each of their old writers. An acceptance records its sequence, not a flag,
because one that is committed after the next handover says nothing about the state at that handover.

## Follow rules

A rule change could travel through the relink queue, which would order it after earlier relinks. But
an added rule would then show parts before it was durable, and a crash would lose them. So a change
stops the removed rules, commits their relinks, commits the rules, and only then starts the added ones.

## Name conflicts

Choosing the same winner everywhere converges, but hides an acknowledged write without an error. So
a read fails, and the member keeps both refs. Dropping a retired origin's ref automatically was
rejected because it destroys data: reads ignore it instead.

## A member that is created again

It inherits its predecessor's handover of `*`, and so can create no table. Letting it write the tables that
it does not know was rejected: replication lags, so a client with the old address could silently write a
table that the new writer has just created. Instead a pattern without tables can be handed back.

## Pruning

A handover carries its exclusions, so weekly failovers and failbacks of four writers would add 10 MB a year to
every member's summary.

| Option | Result |
|---|---|
| Each member removes what it finds redundant | A late handover of a third member changes what is redundant, so the sets diverge. |
| Keep only the last round trip | It excludes the tables that other writers created after the first, whose replicas would stop changing. |
| A handover names the terms that it supersedes: all round trips of its two members but the first (chosen) | The result does not depend on the order of arrival. 20 round trips leave 4 handovers. A rotation through three members is not pruned. |

Superseding one handover at a time left 28 of 40: the remaining ones no longer alternated.

## Idempotency keys

A retry at the new writer inserted a part again that the old writer had committed and merged.

| Option | Result |
|---|---|
| Followers copy every key | 20 readers would log and hold keys that one of them may need, and the new writer need not be a follower. |
| The new writer looks keys up in the old writer's log | Its writes would depend on a log that can be damaged or dropped. |
| The acceptance copies the keys of the old writer's last ten minutes (chosen) | One more read of the old log, beside the commit of the relinks, and one more commit per 100,000 keys. |

A key does not name its table, and clients may use one key on two members. So an inherited key counts only
for a request with the same operations, and never for a snapshot, which a promotion does not move.

## Tables that move together

`promote --table 'shop.ord*'` moved a table without its materialized view, which then never ran, and `promote` moved
the definitions of tables whose rows were on the old writer's disk. The new writer now reads the old writer's definitions
from the bucket, since it need not follow it, and passes included and excluded tables.

| Option | Result |
|---|---|
| A list of tables in the handover | A new format version: an older member would keep writing those tables. |
| A wider pattern with exclusions | Takes every future name from the old writer. |
| One more handover per included table, in the same transaction, accepted together (chosen) | No format change. Lookups are linear in the handovers, so it suits tens of included tables. |

A local view keeps its inner table. When that table moved alone, the view did not find the replica, whose UUID differs, and every `INSERT` into
its source failed (generated script 1004470).

A rename out of the pattern takes the new name with one such handover. Refusing the rename would have broken
`RENAME a TO a_old, a_new TO a`. An `EXCHANGE` claims nothing. Its claim of an own table's name made that table a replica until the
acceptance, after which the mount refused its writes. A pending handover now never changes the owner of a table that the new writer already has.

## Local tables of a former writer

Their definitions are in the pool, so after a handover of `*` each new name needs a right, even the temporary one of `CREATE OR REPLACE`.

| Option | Result |
|---|---|
| Promote the former writer for the name | Fails while the successor is down, and if a temporary table was left out of the failover. |
| Do not commit such definitions | A crash would leak the table's local data. |
| The failback's handover from an unused member name, in the former writer's own log (chosen) | It covers only names without a part that no other member has written. Two members that create one name at once conflict, as any two writers do. |

## Failback

A handover of `*` back to the first writer left the survivor unable to create tables. One handover per table would
add 1,000 records. Instead the failback reuses the original patterns, excludes the survivor's tables, and appends a
handover from an unused member name, which gives the survivor the right to new names again. That record ends a run of
round trips, so failbacks are not pruned.

A renamed table looked as if the survivor had created it, and stayed there. The rename now appends such a handover for the new name, which covers
nothing: one commit and one record for each distinct name. A mark in the definition's ref would need no record, but a new format.

## Under a running ClickHouse

A restart of ClickHouse was the only way to load promoted tables, and the demotion's `DETACH` and `ATTACH` made a `Merge` table
return 0 of 400 rows. Both now load the other table under a swap name, and exchange. The mount acknowledges that rename without
moving the pool's definition, so a crash at any step needs no recovery.

Exchanging targets, then views, then sources is not enough. `InterpreterRenameQuery` removes a table's view dependencies
before the rename, and adds them again after it has released the database, so a waiting `INSERT` can find none.

| Option | Result |
|---|---|
| The mount refuses writes until the exchange has returned | An `INSERT` that planned in the gap writes later. |
| Also wait for every earlier `INSERT` | An unrelated long one delays the promotion. |
| Load the source with `CHECK 0`, and drop that after the views are attached (chosen) | An `INSERT` reads the constraints before the views. The `ALTER` rewrites an identical definition, which the mount does not commit. |

A `Null` table cannot drop a constraint, so it is attached after its views, and detached before them. A `RENAME` of the follower's
table took the attached views along, and lost every insert. A view is demoted before its inner table, which it otherwise fails to find
(`TABLE_UUID_MISMATCH`). A restore takes the same two steps, after the mount has frozen the table's parts.
It also keeps clients from moving the restored names. Before, the `EXCHANGE` of a refreshable view could move a table out of its demotion,
and the writer showed no rows where the pool had three.

Log tables first took the `Null` table's way, and `merge()` lacked their rows in 10 of 243 answers. They now take the second option.
A `Join` table can take none, because it keeps the rows of a refused `INSERT` in memory, so its view is refused.

A view with an inner table cannot leave its database, so `merge(db, '')` also read its swap copy (36 of 2,769 mixed queries).

| Option | Result |
|---|---|
| `DETACH` and `ATTACH` | The pattern misses the view instead. |
| A row policy on the swap name | Needs access management, and a ClickHouse that moves policies with a rename would hide the view. |
| Promote it as a view with `TO` | `DROP` would leave the inner table, and the first writer's view still needs a copy. |
| A view of almost the same name that throws (chosen) | Such a query fails for a moment. |

Clients that queried `Merge` tables without a pause then kept a promotion pending for over 60 s: such a query takes the database's mutex again
while it holds a table, so it cannot end during a hold. A handover cancels them after 20 consecutive timeouts. A follower's reload does not.

`bench/measure_clickhouse_promotion.py`, on the `s3` profile and 32 cores with a load average of 100 to 190:

| Tables | Longest interval between inserts into the busiest table | The command |
|---|---|---|
| 40, one listing of views per exchange | 2.5 s | 7.2 s |
| 40, one listing for all waiting exchanges | 1.1 s | 3.3 s |
| 250 | 2.3 to 2.7 s | 27 to 30 s |

These miss the targets of 1 s and 5 s. The exchanges are serial, at 11 to 40 ms each, because each holds the database's
mutex while the agent lists the queries. Several tables per hold would be the next step. No quiet run was made.

## A database that arrives with its tables

A new writer that did not follow the old one gets replicas for a few milliseconds. On saturated cores, about one promotion in seven then met one of two races.

| Race | Result | Rule |
|---|---|---|
| The agent's `CREATE DATABASE` stores its definition, finds the promoted tables, fails to load them, and removes the definition. | `promote` succeeded, and ClickHouse kept read-only tables in a second database. | The mount acknowledges that removal without effect. An error would leave the database attached and half loaded. |
| The agent finds the database empty just before the first `ATTACH`. | Its `DROP DATABASE` met the promoted table. | The mount decides whether the database is unused, and refuses new tables during the drop. |

## A fenced writer's pending changes

The mount's log stopped at the first refused commit, and so took down the tables that the member still wrote. It now rejects
the pending updates of the lost tables, fails the calls that wait for them, and reloads those names from the feed. A table
that shares a pending rename with a lost one is rejected too, because half of a rename loses the part.

ClickHouse reads its active parts until the demotion. So a rejected part stays readable if it only rearranges others, as a merge does, and so does
a part whose drop arrives together with the handover. Removing them gave queries `ENOENT` for about 200 ms.
