# Failing the calls of ClickHouse

## Problem

The ClickHouse history check saw a query return zeros for one column, in 1 of 331 kills of a member. The
kernel had failed the column's `pread` with `ENOTCONN`.

To find every such case, a preloaded library failed the n-th and all later `open` and `pread` calls of a
query on a local disk, for each n, on wide and compact parts, with embedded ClickHouse 26.7.2:

| First failing call | Result |
|---|---|
| Any `open` | An error |
| `pread` of marks, or of a compact part's data | An error, "Cannot read all ..." |
| `pread` of a wide part's column, if another file is opened later | An error from that `open` |
| `pread` of the last column of a wide part | **Default values** |

So this build takes every failed read for the end of the file, and only a wide part's reader accepts an
empty column. The error number (`EIO`, `EBADF`, `EAGAIN`, `EMFILE`, `ENOMEM`, `ENOTCONN`) and
`local_filesystem_read_method` (`read`, `pread`, `pread_fake_async`, `pread_threadpool`) make no difference.
An older version of ClickHouse's own `ReadBufferFromFileDescriptor` throws in that place, so the server binary
may be unaffected. It could not be tested, so the mount treats both alike.

## A dead mount

The first design had a second process hold the FUSE connection:

| That process | Why not |
|---|---|
| Never answers the reads | A merge then blocks ClickHouse's shutdown forever. A thread whose request the dead member had already received cannot even be killed, unless the requests are recorded in shared memory, or resent (Linux 6.9). |
| Answers with bytes that fail ClickHouse's checksum | `cp` would store them. |
| Passes the connection to the next member | Inode numbers and uncommitted files would have to survive a crash, and the reads block as above until then. |
| **Kills the processes that have such a file open, and exits** | Chosen. ClickHouse must restart with its member anyway, and its clients get an error at once. It needs no FUSE protocol. |

The member records when a process opens its first such file and closes its last, before it
replies to the open. So no reader is unknown when the member dies, which a scan of `/proc` could not ensure.

The first version covered only a writer's own disk, and its tests used only a writer. A follower, which
reads through `.views`, still returned zeros, also for a missing blob.

A wrong guess: holding the connection "would only delay the error". The delay is enough to end the reader.

That watchdog could be killed together with the member, as by a container's stop, and could not signal another user's
process. The kernel does its job better: a socket's hangup can send any signal (`F_SETSIG`), and an unread `SCM_RIGHTS` message
keeps the connection open until after the hangup. So the process is gone, and a reader that the signal would not reach is refused.

One history run lost a reader's ClickHouse 1.7 s into a pause of 4.8 s. A stopped process ends only by SIGKILL, or after
another sender's SIGCONT. 360 pauses under load and 8 runs of that schedule on two cores did not reproduce it; each ClickHouse
used about 400 MiB. The cause is unknown. The harness now prints each process's exit status.

## An outage

A running mount used to block, because no errno seemed safe. Statements then hung, ignored `KILL QUERY`, and blocked others through
the parts lock, the kernel's directory locks and locked pages.

What `clickhouse-server` does, from its source (several recent versions; the binary was not run):

| Place | Behaviour | Consequence |
|---|---|---|
| `isRetryableException` | Of a failed `open` or `read`, only `EMFILE` and `ENOMEM` are retryable. | A statement that can load parts gets `EMFILE`. |
| `reportBroken` | The readers call it after any other error. Its callback does nothing by default. | A `SELECT` can get an errno that names the cause. |
| Loading outdated parts | Any exception calls `std::terminate`. | A load that belongs to no client's query waits. |
| `MergeTreeSink::commitPart` | Adds the block to the deduplication log before the rename. Only the newest version removes it after an error. | That rename must not fail: the retry would be acknowledged as a duplicate. |
| `LocalDirectorySyncGuard` | Its destructor only logs an error. | The following rename repeats the error. |
| `DiskLocalCheckThread` | Writes a file, and can mark the disk broken. | Such calls are never refused. |
| `ReadBufferFromFileDescriptor` | Repeats a read after `EINTR`. | `EINTR` unlocks pages without a failure. |
| `executeQuery` | Checks the kill flag after the interpreter has run. | A killed DDL statement fails, although it has taken effect. |

### Writes

| Option | Result |
|---|---|
| Fail the call, and commit its inverse | The first commit may have landed, so followers could show a state that the writer never had. It also loses the retry of a deduplicated insert. Kept only for `tmp_insert_*`, which no follower shows. |
| **Refuse a statement's first call** | No effect, an explicit errno, and no agent needed. An outage that has just begun is unknown, so that call waits for an empty commit. This costs one more head write for a `CREATE`, `RENAME`, mutation or partition command, and none for an `INSERT`. |
| Cancel the query, then let the call succeed (f18af56) | Every statement ended within 10 s. But the writer showed the change, and acknowledged a retry that had nothing left to do, and a kill then reverted both. The generated check found it. |
| The same behind a row policy that throws | It covers `count()`, but no definition, and no repeated `DROP PARTITION` or `IF EXISTS`, which make no call. Not built. |
| The same behind an exhausted quota | It would stop local tables, and the agent's own `DROP QUOTA`. Not built. |
| Withdraw a commit that was not applied | Neither a 503 nor a timeout proves that. Only a later write does, which needs the store. |
| Wait, once the commit is sent (fc522b1) | It costs the 10 s bound for that statement and those behind its lock. In 2,048 generated scripts, 416 statements waited, and 556 behind them. |
| **Fail the call, keep its commit, and reload the table** | For a commit that was sent. See "Tables in doubt". |

So that few tables are in doubt, an `INSERT` that commits at its rename, an `ALTER`, `FREEZE`, and a write to a Log table probe too. Each
costs one more head write. An `INSERT` into a `Join` table must not: the writer kept the refused rows in memory.

Refusing every `ALTER` at its rename failed: after `MODIFY COMMENT`, the writer showed the new comment and the follower the old one.
ClickHouse reverts only an `ALTER` that changes more than comments or settings. After a finished merge has failed, ClickHouse keeps its name
reserved until its next cleanup (`PART_IS_TEMPORARILY_LOCKED`), so the agent starts one. Each failure of a mutation doubles its delay,
up to 5 minutes, and a lower limit in the configuration would change local tables. So a result waits unless a statement may need it to end.

### Tables in doubt

After the error, ClickHouse's memory has the old state and the tree has the new one, as after a kill inside that call. The mount refuses
every later open and change in that table, so no rollback is committed, and followers never go back. Once the commit has an outcome, the
agent demotes and promotes the table, as for a restore. That also reloads the deduplication log.

- The probes stay. Without them, every table that is written in an outage's first 7 s would be unreadable until its end, and need a reload.
- The statement is cancelled first, because the embedded build ignores a failed write. So are the table's other inserts, since one could
  be acknowledged as a duplicate of the block in doubt.
- `MOVE PARTITION` puts both tables in doubt. A rollback of only the target would lose the rows.
- A retried `DROP TABLE` reached the read-only copy during a reload, and moved the real definition. The promotion then put the old table in place of
  its successor (1 of 42 scripts). Such a rename now fails until the exchange.
- `rmdir` did not pass its thread, so the agent took the cleanup of a failed `FREEZE` for another program's call (4 of 42 scripts).

### Definitions in doubt

A reload cannot repair a name. In 10 of 94 generated outages, a definition's commit was in flight, and blocked its database.

| Option | Result |
|---|---|
| Refuse `DROP TABLE` after a probe, and reload the table (ad5c2ae) | It covers no commit in flight, costs a head write, and leaves a local table shut down. |
| Fail the call, and leave the new files visible | `SHOW CREATE` reads the file, and `CREATE IF NOT EXISTS` succeeds once it exists. A kill would revert both. Not built. |
| Undo the rename in the tree, and hold its refs | A handover or restart would have to redo it, and an error there drops a definition's ref. Not built. |
| `DETACH` and `ATTACH` afterwards | A retried `RENAME IF EXISTS` succeeds while neither name exists. It remains for a table that was handed over meanwhile. |
| **Show stubs with the old definitions, and replay the statement** | The tree stays as after a success. ClickHouse changes its names atomically, and the mount completes that rename without a change. |

The replay of `CREATE` is an `ATTACH` with the same UUID. The agent also drops the `_tmp_replace_*` table of a failed `CREATE OR REPLACE`.

The canceller used to await its `SYSTEM START CLEANUP`, which needs every database's mutex. It could then not release the call that held
one (2 of 30 runs of one script).

What still waits has no safe repair. ClickHouse shows a comment or a permanent detachment before its first call. A statement on a database, or on a view
with an inner table, shuts down several tables first. A local table has no read-only copy that could answer during its reload.
A `DETACH` and `ATTACH` would drop it from `Merge` tables for a moment. After a failed `DETACH ... PERMANENTLY`, a retry with `IF EXISTS` would
succeed without a call, and a kill would revert it.

An `ALTER` of only settings also stays in ClickHouse's memory after an error. But queries read settings from the definition, so the stub hides it.

### Inserts in a local database

They were the commonest wait that remained. Such a table has no follower, so the rename fails, and the mount removes the part and commits that.

- A table with a deduplication log would acknowledge the retry as a duplicate. That log is on the table's first disk, so the mount must be that disk.
- A part that covers others cannot be revoked, because their refs cannot return after a lapse. So mutations and `DROP PARTITION` still wait there.

### Statements behind others

- A query waited 7.4 s for a lock, and then 2 s for a read (seed 601231). A new call was overdue only once the store had been unavailable for
  7 s, which the member detects up to 3 s late. Now the first overdue call confirms the outage for all others. A shorter timeout would have
  failed statements in short faults.
- A mutation with `mutations_sync` waited for the whole outage (probably seed 600245). ClickHouse selects merges first, and each was refused at its `mkdir`, so the
  mutation never started. Such a merge now runs until it stalls. The agent fails it, and cancels the overdue `ALTER` and `DELETE` statements that name its table.
- Inserts into several partitions waited for the whole outage (seeds 605238, 606272, 612263 and 612304). An insert that waits for its predecessors also waited
  for all pending commits, without a deadline. That order only saves commits, so the wait now ends after 7 s. This cause is inferred from the code.

### Reads

`system.processes` lists every thread that a query has ever used, so the agent cancels all statements with the caller's thread, but a
`SELECT` only once it is [identified](reader-identification.md). The kernel's read-ahead carries the ID of a thread that may have moved on,
so an overdue read first gets `EINTR`, and only its repetition counts.

Merges cannot simply wait: `DROP PARTITION` and `mutations_sync` wait for them. They cannot be cancelled either. So their reads fail once a
statement is 7 s old, and the mount refuses to publish their results. The tests found:

- A `DELETE` whose condition was unreadable cloned its part unchanged. The refused rename left `tmp_clone_*`, which blocked every retry; the mount now refuses its creation.
- Its retry then skipped the part too, because the query condition cache remembered that no row matched. Dropping that cache afterwards left an interval
  in which a `SELECT` could use the entry. Mutations ignored `use_query_condition_cache`, so the embedded server disables the cache.
- A `StripeLog` table kept an empty index after a cancelled query's read of `index.mrk`, and then returned no rows. Its `open` now fetches
  the bytes and fails instead. A read of that file, or of a `Set`'s or a deduplication log, waits.
- A part's load took unreadable marks for none, and ClickHouse [removed the part as empty](bugs/unreadable_marks_empty_a_part.md). Its last `open` now fails.
- A cancelled query went on to read each of its 50 columns, and ended after 11 to 13 s. Failing its next `open` ends it at once.
- `EAGAIN` from `read` made Python's `read_bytes()` return without an error. Reads and writes get `ETIMEDOUT`.
- A store that stalls only blobs stays "healthy" most of the time. So 7 s without a completed transfer count as a failure too.

### Measured

`test_clickhouse_outage.py` prints each statement's duration. On a heavily loaded machine, with the whole store failing, most ended after
7.1 to 8.5 s, and the slowest after 10.1 s. With only blobs stalled, queries took up to 10.0 s. On the `s3` profile, a statement
with the empty commit took about 200 ms, and an `INSERT` 114 ms.
