# A FUSE mount in the member

## Problem

Through the S3 gateway, ClickHouse has either no replicas (`s3` disk) or no mutations and one ref per
file (`s3_plain_rewritable`). Only a `local` disk gives every statement, so the pool has to look like
one.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Names of ClickHouse's tables in the pool | `d.t`, with the UUID in each ref's attributes. A `.sql` rename rebinds the directory, and renames its refs in the same transaction. | The directory's path, `store/abc/UUID`: follow patterns, promotions and snapshots would need UUIDs, and the definition would be in another table. Moving the directory to `d.t` behind a symlink: RENAME TABLE then races with path walks, and ClickHouse removes only the symlink. |
| What a commit contains | The difference between each dirty node and its ref, at one instant. | A log of operations: each would need its own replay after a lapse, and a part's insert, time change and rename would be three updates instead of one. |
| Order | One commit in flight, which merges every transaction whose uploads are done. | Several commits in flight: the member has one head write in flight anyway, and each would need a condition on its predecessor. |
| File content | A piece table over memory, spool files and stored files. A snapshot is a copy of the table. | One spool file per file: 200 descriptors for a part, and a copy for each link and snapshot. |
| Upload while writing | Numbered scratch files in one `PartWriter`, which the final paths name at the end. It is only an optimization, because the bytes stay until the commit. | One writer per file: a PUT per file. Streaming under the final path: projections are renamed and removed while they are staged. |
| Threads | The file system's own thread reads `/dev/fuse`. | libfuse's thread pool: two thread switches per call, and a blocked thread for each call that waits in an outage. |
| Kernel caches | Names for 1 s, and `ESTALE` for a node that is gone, after which the kernel looks the path up again. This also lets unused parts be unloaded without lookup counts. | Invalidation messages: they take the directory's lock, which a rename holds throughout an outage. |
| Names of ClickHouse's files outside parts | Never cached. A cached `stat` gets no `ESTALE`, so a Log table that returned to its writer within 1 s stored marks for the old sizes, and lost acknowledged rows (2 of 16 runs of 12 promotions). | A wait of 1 s before the load: a timer, which a resume would also lose. |
| Pins for open files | A handle pins only once its ref is dropped. | Pinning every open part: each blob would be touched in the log every second generation. |
| Readers' schemas | The agent sets the content of views. | Pausing the follower at each `.sql` change: ClickHouse activates parts one by one, so a pause gives no exact states. |
| An unmounted directory | Mode 555, and self-referring symlinks for ClickHouse's disks, which stop root too. | The immutable flag, or a read-only tmpfs under the mount: both outlive the member, and make `rm -r` of the parent fail. |

## Rooflines

On the emulator's `s3` profile a PUT takes 70 ms at the median and a GET 25 ms, plus 11 ms per MB.

| Figure | Bound |
|---|---|
| INSERT of 44 KB | One head write, which carries the part. |
| INSERT of 2 MB | The slower of the head and the pack, which takes 92 ms at the median. |
| INSERT of 39 MB | ClickHouse writes each column once, in the last quarter of its own time, so little overlaps. Seven PUTs leave four packs of 10 MB, and the slowest of four takes about 220 ms. |
| 16 clients on one table | 16 per cycle of the slower of one head and one pack, plus the clients' own time: about 135 a second. 150 needs a head that carries all 700 KB, which would lengthen renewals in a storm. |
| Start with 1,000 tables of 4 parts | 150,000 calls on one thread. A call took 20 µs of it on a busy machine, two thirds of that in the kernel. |
| Warm scan | No read reaches the mount. But FUSE refuses `preadv2(RWF_NOWAIT)`, so ClickHouse passes each read to a thread pool, unless `local_filesystem_read_method` is `pread`. |

## Group commit

Inserts of 42 KB into one table, in virtual time, 20 s each. Each cell is inserts a second, median
milliseconds, and blobs a second. *Window* waits up to 40% of a commit's duration for the callers that
the last commit released. *Late staging* uploads small parts only when their commit begins.

| Clients, and their own time | Neither | Window | Late staging | Both (chosen) |
|---|---|---|---|---|
| 1, 8 ms | 13, 74, 13 | 13, 74, 13 | 13, 74, 13 | 13, 74, 13 |
| 4, 8 ms | 28, 138, 20 | 32, 109, 13 | 28, 139, 14 | 45, 88, 11 |
| 16, 11 ms | 98, 155, 15 | 114, 129, 11 | 90, 170, 11 | 132, 114, 8 |
| 16, 60 ms | 83, 192, 26 | 84, 187, 28 | 78, 203, 10 | 78, 195, 10 |
| Open loop, 100 a second | 96, 146, 38 | 100, 142, 37 | 99, 156, 10 | 97, 153, 10 |

That window opened only if 60% of the released callers returned in it. Real ClickHouse clients on a busy
machine took 30 to 60 ms, so it stayed closed: 70 inserts a second with merges, and 78 without. It is now
65% of a commit, and open while calls arrive three times as often inside it as outside: 72 to 84, and 93.
Not waiting for the slowest eighth of the callers split them into two groups again.

## Reads and uploads

Real ClickHouse. The machine was busy, so these are counts and CPU times.

| Change | Before | After |
|---|---|---|
| A part's smallest files precede its manifest, whose GET takes 32 KiB more | 5,800 to 6,250 GETs at a start with 4,000 parts | 4,210 |
| A small file enters the page cache at its open | 34,000 reads and 23,000 `getattr` calls in that start | 2,100 and 11,400 |
| Misses in a quarter of a part's columns prefetch the others | 12 of 12 columns wait for a GET (in virtual time) | 3 |
| Read-ahead stops at a full cache, instead of evicting unread blocks | 625 to 867 MB fetched for a scan of 520 MB | 531 to 548 MB; no measurable change in time |
| A small duplicate, such as equal marks, no longer makes the uploader copy its neighbours | 38 ms of the member's thread for 39 MB | 6 ms |

A cold range query over 10 columns waits for four GETs in turn: three misses, then the prefetch of the
other columns. A prefetch after two misses would save one, but every query of two columns would then
fetch all ten. A cold scan of a 4 MB column waited for two: 1 MiB, then the read-ahead. A miss in a file's
first block now starts four GETs of 1 MiB at once, which costs a reader of only the header three more.

## Start of a server

A start with 250 tables of 4 parts makes 38,000 calls: 17,500 `open` and `release`, 7,600 `lookup`,
5,500 `opendir` and `releasedir`, 3,500 `readdirplus` and 2,900 `getattr`. In `perf`, 53% of the samples
are in the `writev` of replies, mostly waking the caller, and 11% in the `read` of requests.

| Option | Result |
|---|---|
| Two workers write batches of replies while requests are queued (1bc9468, reverted, and restored once `pread` had made this thread the limit) | The thread's CPU time in four alternating starts: 832, 707, 775 and 793 ms before; 514, 546, 568 and 592 ms after, plus 300 ms in the workers. The machine was overloaded, and the start took 2.4 to 2.6 s with both. |
| The same with `pread` and 1,000 tables | The thread's CPU time falls from 3.07-3.11 s to 1.81-1.94 s. ClickHouse's start: 4.0, 5.1 and 5.7 s before; 3.3, 5.0 and 4.9 s after, under rising load. |
| Reading up to eight requests per turn of the event loop | 1.74-1.79 s of the thread instead of 1.81-1.94, and no faster start. Not kept. |
| 16, 64 (the default) or 128 threads that load parts | 4.0, 2.7-3.0 and 3.0 s. On a local disk ClickHouse starts in 0.8 s. |
| Caching negative lookups | Not built. ClickHouse repeats one per part, under 3% of the calls. |
| No `open` or `opendir` calls | Not built. They detect a replaced part, and keep a dropped one readable. |

## The read method

FUSE refuses `preadv2(RWF_NOWAIT)`, so ClickHouse sends each read to a thread pool: 4,000 in a scan of
520 MB, and over 60,000 in a start with 4,000 parts. With `pread`, ten warm scans take 6.7 s of its CPU time instead
of 28, and the start 16 s instead of 29; by itself it shortened ClickHouse's start from 7.3-7.8 s to 5.0-5.4.

| Way to select it | Result |
|---|---|
| A profile or a top-level setting in `config.d` | Ignored. |
| A pool of 2 to 16 threads instead of 100 | No faster. |
| `users_config` in `config.d` | Not built: it would replace the operator's users and passwords. |
| The same file in `config.d` and `users.d` (chosen) | One command installs both. With only `config.d`, answers are right but slower. |

## Cold scan

32 threads read 10 columns of 13 parts. Each row adds to the previous one; four scans each, on a busy machine.

| Change | ms | Observation |
|---|---|---|
| None | 1,145-1,429 (three scans) | About 16 GETs in flight. With four times the memory, 823-1,020. |
| A stream's first read counts as a miss even inside another stream's read-ahead; the read-ahead shrinks with the free memory; a scan bypasses the block cache | 682-909 | The first 200 MB are requested in 100 ms. With four times the memory, 586-635. The member's thread took 140 ms instead of 300. |
| The kernel reads ahead 1 MiB | 514-680 | Blocks leave the mount's cache sooner. 4 MiB gave 509-778. |

Not built: `load_marks_asynchronously` would reveal a query's columns at once, and save two round trips, but
it adds a thread pool to warm queries.

## Memory per ref

A part took 1,617-1,628 bytes, and takes 1,121-1,141. A committed ref reads its name and attributes from
its handle, handles share their table's name, and the state of an upload, a drop or a read is allocated when
it is used. The handle and the node remain, at about 320 and 256 bytes. A bound needs a feed that tracks
only the tables in use, and is not built; ClickHouse would load every table anyway.

## Recovery of 24 servers

Timelines showed that the writers' pending transactions, with their repeated uploads, are committed about
2.5 s after the fault. On a saturated machine the servers then need 4 to 9 s more, and on a quiet one under 2.
A commit is now retried
every 50 ms during a lapse instead of every 500, and the agent prefetches a table's whole backlog. Alternating
runs of 84c165d and e9f2eb3 on a quiet machine, with faults of 22 s, show no gain beyond the noise:

| Seconds until every table is current | Before | After |
|---|---|---|
| Storm | 5.4, 3.1, 5.0 | 3.9, 3.5, 2.9 |
| Outage | 3.8, 3.0, 3.1 | 4.0, 3.3, 3.0 |

## Before and after

Three alternating runs of dc9db10 and of the changes in the four sections above, on a busy machine. The last
three rows include other changes of the commit queue.

| Figure | Before | After |
|---|---|---|
| Cold scan, ms | 1,373, 1,093, 887 | 626, 495, 599 |
| Cold read of 10,000 rows | 276, 334, 289 | 207, 168, 177 |
| Warm scan | 335, 321, 244 | 93, 59, 77 |
| Start, s | 6.5, 6.7, 6.5 | 3.2, 3.6, 6.0 |
| A reader's start | 7.8, 7.5, 6.5 | 5.0, 4.3, 7.8 |
| 16 clients, inserts a second | 58, 67, 63 | 67, 82, 71 |
| INSERT of 2 MB, p50 ms | 150, 165, 170 | 151, 148, 157 |
| INSERT of 39 MB | 503, 550, 528 | 502, 514, 485 |

## Erasure

The read cache polls the part feed for eviction requests, so the member holds no pointer to a mount that
may be stopping. Evicting a part's blocks with its handle would miss snapshots, whose handles pin nothing.

## Wrong guesses

- A staging pattern of `tmp*` would have left a copied directory named `tmp` uncommitted for good. The
  pattern is `tmp_*`, and an idle staging directory is committed after 60 s.
- Committing the deduplication log "with the next commit" is not enough. Another thread's commit can
  take the record without its part, and after a crash ClickHouse discards the retry. The record is held
  until the part's rename.
- Deferring every rename of a mutation lost an acknowledged DELETE until ClickHouse repeated it. The
  last part's rename now waits. The first rule for "last" counted empty parts, which are never mutated.
- ClickHouse does not always remove a covering part after the parts that it covers. The mount orders
  those drops itself.
- "Every write but a file's last is a full buffer" holds for ClickHouse, but the kernel splits a write of
  1 MiB from an unaligned buffer. The mount took the first piece for the end, uploaded a useless tail, and so
  gave the manifest a blob of its own. The fix took a part of ten 4 MB columns from 7.4 PUTs to 6.5, and
  its small files again arrive with the manifest. The insert is no faster.
- A documented restart is no protection. A ClickHouse that kept running through a failback reused a block
  number, and replaced another writer's part. The mount now refuses changes until it has loaded the table again.
