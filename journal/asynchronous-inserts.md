# Asynchronous inserts

## Problem

`async_insert = 1` is the default of ClickHouse 26.7, so on a real server an `INSERT` with up to 10 MiB of inline data goes through a queue.
The embedded build has no such queue and inserts synchronously. No test had run a server's default path.

## Ways to test it

| Option | Result |
|---|---|
| Enable the queue in the embedded build | No way was found. `SYSTEM FLUSH ASYNC INSERT QUEUE` answers "not initialized". |
| Make a synchronous `INSERT` write one part with several deduplication records | Squashed blocks from TSV, from a `SELECT` with a token and from the native protocol each gave one record per part. |
| **Read the source, and replay its file calls** | `tests/unit/clickhouse/asynchronous_insert_test.cc`. The order within one part is the one that `tests/mount_simulation` recorded from 26.7.2. |

The sources were `AsynchronousInsertQueue.cpp`, `MergeTreeSink.cpp`, `MergeTreeDeduplicationLog.cpp` and `executeQuery.cpp`, from several
upstream commits. None is known to be the tag of 26.7.2, so the replay rotates the log both inside a batch's records and after them.

## What differs from a synchronous insert

| In ClickHouse | In blobpool |
|---|---|
| A pool thread runs the batch as a query of its own, of the kind `AsyncInsertFlush`, which lists that thread. | The agent finds a stalled call by its thread ID, never by a thread's name, and treats that kind as an `INSERT`. It cancels the flush, whose error goes to every client of the batch. |
| Each client's `INSERT` stays in `system.processes`, but holds no table lock and makes no call. | It has no `RWLockAcquiredReadLocks`, so it delays no reload and no promotion. The flush looks up the table and its views later, as a new query. |
| The clients are answered after the part's rename. | An acknowledged row is durable. With `wait_for_async_insert = 0` it is not, so the generated configuration forbids that value. |
| A batch is one part with up to 450 deduplication records, each one `write`, before the rename. | They are one commit group. A crash after any call keeps the part with all its records, or neither. |
| A batch with a duplicate is written again without it, and skips a block number. | The first part was never committed, because a table with a deduplication log has no early commit. |
| A drop writes one removal record per block. | [It cost one commit per record](bugs/drop_commits_each_deduplication_record.md): 64 s for 450 records, in simulated time. Now only the last waits. |
| The window counts inserts, not parts. | A retry is deduplicated only while its record is in the window, so that must exceed the inserts between an attempt and its retry. One batch can have 450. |
| `wait_for_async_insert_timeout` and `KILL QUERY` end the client's wait, not the batch. | As after any error, the `INSERT` can still take effect once. |

## Recognizing a drop's last record

| Option | Result |
|---|---|
| Count the records of the newest part | Unsafe. If a batch exceeds the window, ClickHouse writes fewer removals, and the last would not be committed. The next `INSERT` of those rows would be discarded after a crash. |
| **Remember the newest block ID of each partition** | ClickHouse evicts and removes blocks in the order of their addition, so that one is last if any remains. If a log repeats an ID, each removal is committed, as before. |

## Not verified

- Nothing here ran on `clickhouse-server`. The first three rows of the table above are from the source alone.
- An outage can block all 16 flush threads. Later batches then wait until the agent has failed those, and their time to an error was not measured.
- One upstream version of `MergeTreeDeduplicationLog.cpp` adds the records after the part's commit, while the `MergeTreeSink.cpp` that was read adds
  them before, as 26.7.2 does. With the later order, the mount would hold an acknowledged insert's records until the next insert, and a retry after
  a crash could duplicate it. Record the calls again before supporting another version.
