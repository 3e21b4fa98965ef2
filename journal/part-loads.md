# Loading 100,000 parts

## Problem

Each start, reload and promotion makes ClickHouse load every part of a table. With 100,000 parts a new reader took 43 s.
`bench/measure_scale.py` and profiles showed three limits, each of one thread:

| Per part | Cost | Where |
|---|---|---|
| 32 FUSE calls: 10 `open`, 10 `release`, 8 for two listings, 4 `lookup` | 0.6 ms, with a dozen nodes that were journaled, and unloaded soon after | The mount's thread |
| A GET of 40 KB for 3.6 KB of metadata, and four or more calls from other threads | 0.16 ms, and 0.23 ms on the socket threads | The member's thread |
| Two buffers of 1 MiB for each listing, because a directory had that `st_blksize` | 15% of ClickHouse's CPU time | glibc and the kernel |

## Roofline

ClickHouse on a local disk, with the same parts in the page cache, on 32 quiet cores:

| Threads that load parts | 8 | 16 | 32 | 64 (the default) |
|---|---|---|---|---|
| Seconds | 23.8 | 18.7, 18.4 | 13.5 | 10.8, 10.8 |

It takes 1.1 ms of CPU time per part, half of that in the kernel. No file system makes a load much faster than that.

## Options for the calls

| Design | Result |
|---|---|
| Metadata files in a local directory, with symlinks to the columns | Creating that tree took 0.15 to 0.17 ms of CPU time and 52 KB of ext4 per part (three runs of 20,000 parts on a busy machine), and its removal 0.17 ms. That is 16 s on one thread and 5 GB for 100,000 parts, before the load. ClickHouse would read bytes that nothing verifies, and a writer could not use it, since it renames and links its parts. |
| No `open` and `opendir` | An earlier prototype reached 1.4 times the local time. But the kernel has one switch for the whole connection, and pins, `ESTALE`, the reader guard and the commit at `close` need those calls. |
| A second connection without `open`, behind symlinks | Not built. It serves no writer, and `link` cannot cross it. |
| Several threads under one lock of the tree | Not built. The nodes and their journal records alone take over 10 s. |
| `FOPEN_CACHE_DIR` | Not built. ClickHouse's first listing stops before its end, so the kernel would keep nothing. |
| **An image of the part, which the receiving threads serve** | Chosen. It needs no new kernel feature. |

The mount's thread answers the first `opendir` of a part that has no nodes, and makes a `PartImage` from the cached manifest for
the calling thread. Any thread then answers the other calls from it. They change nothing, so they need no journal and no order.

- An image exists only for ClickHouse's process, and only in the states in which every open would succeed at once. The first change of the part's node
  ends it, and it expires after 1 to 2 s.
- An open from an image has no record, and so pins nothing. It is limited to the small files that a load reads at once, whose verified bytes
  enter the page cache with that open. Every other call loads the part's nodes.
- The part's node records the inodes of its files. So the tree can answer every call that an image can, also in the next process. Without that, a `read`
  after an evicted page would fail, and ClickHouse takes unreadable marks for an empty part. The first query needs no `ESTALE` and new lookups either.
- The kernel locks a page while it stores bytes, and while a `read` is pending. So only a file's first open stores them, under the lock
  that ends the image. The price is a `read` call for each marks file in a wide part's first query.
- A part with subdirectories, which are projections, has no image.

## Options for the GETs

| Design | Result |
|---|---|
| A bundle of each table's metadata, written at checkpoints | Not built. It is a further stored format, which the collector and erasure must know. It is the only design that helps parts with blobs of their own. |
| Combining concurrent loads of manifests | Not built. Each part would still take several calls on the member's thread. |
| **One call for a table's parts, with one GET for those that are adjacent in a blob** | Chosen. A self-contained part needs only its own bytes. Workers decode and verify them, and the disk's copies are read 32 at a time. |

A part with a blob of its own still takes one GET, with the 32 KiB before its manifest.

## Results

`bench/measure_scale.py` with 100,000 parts, on 32 cores. The first column is single runs: the times on a quiet machine before this
benchmark was adopted, and the rest on a busy one. All but one of the later runs waited 38 to 179 s in total for their host's CPUs; the
one that did not is the fastest. The changes were not timed apart, and the later runs include the agent's new order of loads.

| | Before | After |
|---|---|---|
| A new reader is ready, s | 44 | 24.7, 30.4, 34.6 |
| A writer with an empty disk, s | | 25.2, 27.2 |
| A new reader's GETs; MB, of a bucket of 364 MB | 102,015; 4,728 | 4,590 to 4,710; 360 to 387 |
| The mount's thread, ms per part (busy machine) | 0.6 | 0.06 |
| The member's thread, ms per part (busy machine) | 0.16 | 0.02 |
| The member's CPU time, s | 102 | 126 to 177 |
| ClickHouse's CPU time, s | 216 | 194 to 293 |

The target of 12 s is missed, and the member uses more CPU time than before. No single thread is the limit any more. On the busy machine, the receiving
threads took 0.45 ms per part: a quarter in `epoll_wait`, and a seventh spinning, mostly on the lock of the connection's one queue. A fifth of
ClickHouse's time was in listings, half of that under the lock of the kernel's inode table. With 32 free cores the member takes about twice as long for each call,
which suggests more contention for those locks, but that machine was not profiled. [Four receiving threads](load-time-budget.md#changes) later took less CPU time than these eight.

## What failed

- Commit 7cc87d46 frees a loaded part's inodes and pages, 55 KB, with `FUSE_NOTIFY_PRUNE`. In alternating runs a new reader took 32.1, 35.7 and 33.2 s
  with it, against 34.6, 24.7 and 30.4 s without, and a writer 32.6 and 28.7 s, against 27.2 and 25.2. Each pruned inode takes the table's lock twice more.
  An invalidation was not tried: it waits for a directory's lock, which a call can hold while the member is being killed.
- A wrong guess was that a call costs the same on eight threads as on one. Only fewer calls avoid the connection's queue, and 20 of the 31 are `open` and `release`.
