# ClickHouse's statements on the mount

## Problem

The mount sees file calls, and must make statements atomic and durable. Release 0.2.0 held changes
for 1 s, 30 s or 10 minutes, and deferred whatever it did not recognize. A pause inside
`REPLACE PARTITION` showed old and new rows on followers, a killed `ATTACH PARTITION` could not be
repeated, and a kill undid `FREEZE`. The first version of `test_clickhouse_atomicity.py` also found
that an insert after `TRUNCATE` and a kill was discarded as a duplicate.

## Choice

One mechanism, the commit group: a set of inodes, each with an undo record. It completes at the
statement's last call. It is aborted only when ClickHouse's memory of the table is gone: at a new
process's first read of a definition, at the table's load, or at a handover. Everything else is durable
before the reply, apart from a short list of known exceptions. The state is plain data, keyed by inode,
so that it can be journaled.

| Statement | Last call |
|---|---|
| Partition statements | The rename of the part that the thread staged last |
| Insert with deduplication | The rename of its part |
| RENAME and DROP COLUMN | The exchange of the definition |
| TRUNCATE of a Log, or of a Set or Join | The removal of `sizes.json`, or of the directory |

Two timeouts remain, and none decides what is durable. An insert waits up to 100 ms for its
predecessor's rename, and [again after the pending commits](sql-recovery.md#writers); one that is overtaken commits its own rename. A mutation waits up to 7 s for evidence
that ClickHouse has registered the previous one, and is otherwise refused. Time in which ClickHouse or the member is stopped
does not count: it failed 5 of 2,048 generated scripts. Waiting whenever ClickHouse does not answer was rejected, because the
waiting mutations can occupy all of its connections.

## Options

- **Complete a group when none of its parts has a staging name.** The remains of a failed statement
  on the same thread would keep the next one from being committed. The part staged last is always of
  the running statement.
- **Undo a statement when its commit fails.** ClickHouse has by then activated the first parts of an
  ATTACH, or the destination of a MOVE, or added a block to its deduplication log. So a sealed
  change always rolls forward.
- **Take a skipped block number as proof of REPLACE PARTITION.** Up to its last rename it makes the
  calls of `ATTACH PARTITION FROM`, which is acknowledged next. A deduplicated insert skips a number
  too, and a wrong guess would drop rows. So the mount reads the thread's statement from
  `system.processes`, and drops the old parts itself. Without a URL, a skipped number only hides the
  new parts from followers.
- **Refuse REPLACE PARTITION without a URL.** It would have removed the hidden state, and failed every
  replacement of a partition with rows. A local disk is no better: killed at the `mkdir` of the covering
  part, ClickHouse restarts with the old and the new rows.
- **Keep the ref of a removed covering part until the covered parts are gone.** Dropping their refs
  with the covering commit needs no hold.
- **Commit every insert's rename**, to keep ReplacingMergeTree's order. That serializes a table's inserts.
  Instead the early commit stores its time, recovery sorts by it, and the replies leave in that order.
- **Commit every link of FREEZE.** One commit per file. A copy is complete when it has as many entries as
  its source.

## Steps in the refs

A follower inferred each part's kind from the dropped staging names and from content hashes. It could not order several mutated or deduplicated
parts of one transaction, and [twice](bugs/follower_reorders_mutated_parts.md) [guessed wrong](bugs/follower_delays_mutated_insert.md). The writer now classifies a part once,
and its ref's tag has that kind and a sequence number of the table. A follower sorts by the number, and reloads if one is missing.

| Option | Result |
|---|---|
| One kind for each transaction | The commit log merges transactions, and so does a follower that catches up. |
| The order from the parts' times | A part that is covered in its own transaction leaves no gap there. |
| A random first number after each start of the mount | One more reload for each table, if its first transaction has several parts. |
| **Continue after the highest number in the table** | A restarted writer can repeat the number of a dropped empty part, so a follower forgets that number. |

`Policy` had 62 hooks. The stages of a call, and the events, are now typed values, and related queries return one value, which leaves 33.
That removed no rule of ClickHouse's disk.

## Figures

Embedded ClickHouse 26.7.2, the `s3` latency profile, 32 cores with a load of 40 to 125.

| | 0.2.0 | This design |
|---|---|---|
| Unapplied of 480 `ALTER DELETE`, eight at once | 3 | 0 |
| Mutation of 200 parts of one row that changes none, s | 23.7, 23.6, 25.1 | 1.5, 6.3, 1.9 |
| Inserts/s of 16 clients into one table | 67, 62, 52, 47, 46, 47 | 64, 59, 39, 49, 48, 27 |

`strace` killed ClickHouse at each `mkdir` and `rename` of ATTACH, DETACH, MOVE and REPLACE PARTITION, with
two parts. 32 of 33 kills left all or none of the rows. The other was the `mkdir` of REPLACE's covering
part, without a URL.

## Wrong guesses

- **No call follows the exit of its thread.** A resumed mount ended a `REPLACE PARTITION` for that exit, and then applied
  its last rename, which kept the old rows (mount seed 40083027). A known REPLACE now waits for that rename or the table's load.
- **A stall reproduces the skipped mutations.** With staggered clients and a 1 s stall, 0.2.0 lost none of
  480. Simultaneous clients did.
- **A mutation is registered just after its rename returns.** A delay of 20 ms still lost some under load. A
  call that waits in the table's directory blocks the parts lock, and so the registration's mutex, whose
  waiters resume in any order. A delay of 300 ms lost one in about 700 generated scripts. Now the next
  mutation needs evidence: a staged part, a row in `system.mutations`, or the same thread's next mutation.
- **A mutated part need not be durable, because ClickHouse repeats it.** Until it has, queries see the old rows again.
- **Any name with five fields is a part with a mutation.** In the deprecated syntax each part then covers its
  predecessors, and would have dropped their refs.
- **A table's calls all reach the mount.** With a second disk, the covering part of a DETACH, or a higher block
  number, can be there. Such tables get no early commit of inserts, and no hold for a covering part.
- **A dead process makes no change.** A rename that waited for the store took effect after the next
  ClickHouse had started. The simulator found it.
