# The memory and the start of a member with many refs

The mission's pool has 2.7 million refs, and one ClickHouse server can load about 100,000 of them. All runs shared
the machine with builds, so trust the memory and the counts more than the times.

## A mount's refs

The namespace keeps its refs in the bucket, behind a cache. A mount still had a handle, a node and journal records for
every ref: 3 GB outside the limit. Its start read them all in one step of the member's thread, during which the
benchmark's `/readyz` request timed out, even with a fifth of the refs.

| `bench/measure_mount.py ref_memory`: 2.7 million refs, an empty disk | Time | Peak |
|---|---|---|
| Start without a mount | 1.06 s | 139 MiB |
| Start with a mount | 1.08 s | 140 MiB |
| Then a listing of all 1,500 tables | 73 s | 547 MiB, and a journal of 32 MiB |
| The same with a fifth of the tables | 12 s | 382 MiB, and 38 MiB |

The unit of eviction is a table. The feed has a set of *evicted* tables, and tracks everything else, so a new table needs
no load, and a member whose refs fit behaves as before, in an outage too. These designs lost on paper:

| Design | Why not |
|---|---|
| Look single refs up on demand | `readdir`, `rmdir` and ClickHouse's block numbers need a whole directory, without a suspension. |
| Evict ClickHouse's tables too | ClickHouse and the agent load them all, and ClickHouse takes 12 to 90 KB per part. A directory's UUID is known only from its refs. Followed tables on a member without an agent are the case that this leaves unbounded. |
| Track only the engine's refs of an evicted table | The agent could see a definition before the parts that preceded it. A definition instead makes the feed reconcile, which yields one transaction. |
| Refuse an eviction while any handle is held | One hard link would keep a table loaded. The feed keeps only the held handles, and still pins and relocates them. |
| Remove every node | The kernel repeats a lookup after `ESTALE`, but has no path for a working directory. `chdir` sends `access(X_OK)`, so exactly those directories stay. |

## A start with 100,000 parts

ClickHouse reads ten small files of each part. They come with the GET of the manifest, and neither reached the disk.
A file per part now has both. It is not an entry of the disk cache, because a writer at 500 MB/s replaces that
cache in 20 s, and a manifest is read only at the next start. The part's drop removes the file.

| `bench/measure_clickhouse.py --scenario warm_start` | GETs | Start | Member's CPU | Local disk |
|---|---|---|---|---|
| 10,000 parts, before | 10,470 | 15.1 s | 14.3 s | 5.2 s |
| 10,000 parts, with manifest files | 22 | 10.8 s | 14.7 s | 1.6 s |
| 100,000 parts, with manifest files, at a load average of 250 on 32 cores | Under 250 | 233 s | 168 s | Not run |

The wrong guess was that the GETs take the time. The mount's one thread does: 0.7 ms per part, much of it in the kernel.

| Calls per part | Cause | What would remove them |
|---|---|---|
| 20 | `open` and `release` | No-open mode, but pins, `ESTALE` and the reader guard depend on opens |
| 8 | Two listings, each with a `getattr` | Nothing: the kernel caches only a listing that was read to its end |
| 5 | The search for orphaned parts: 512 lookups per table, on the view disks | `search_orphaned_parts_disks = 'none'`, which would change local tables too |
| 4 | Lookups of three absent files | Negative entries would save one |

On 8 quiet cores, that thread is busy for 90% of a start, and its profile is flat: 40% system calls, 14% the journal.

| Seconds on 8 cores | 10,000 parts | 100,000 parts |
|---|---|---|
| Local disk | 1.7 | 18, 16 |
| One request in each turn of the event loop | 6.9, 6.4 | 82 |
| The same without the search for orphaned parts | 5.7, 5.9 | |
| Up to 32 queued requests in a turn, whose replies form one batch (chosen) | 5.9, 5.4 | 68, 65 |
| A later build, in which each view disk's `store` is a symlink, so that the search takes one lookup | | 55 |

The target of twice the local time is missed, and more mount threads would not meet it. In the last row, ClickHouse
takes 224 CPU seconds instead of 100, and the member 100, which is 40 s of 8 cores. It takes fewer calls, and so the no-open mode.

## Before the refs moved to the bucket

A namespace was once wholly in memory, at 472 to 1,052 resident bytes per ref. One packed allocation per part (3bce608)
and bounded decoding (ece7e28) took that to 210. What was learned about the allocator:

- Packing took a ref from 270 to 186 live bytes, and resident memory hardly moved: 263 MB were in the arenas of eight workers.
- `malloc_trim` does not shrink the top of a thread's arena, and glibc raises its trim threshold to twice the largest freed block.
- A B-tree of 192-byte entries takes more than `std::map`. With 8-byte entries it is compact.
- On 977,000 refs, fixed thresholds gave 412 to 378 bytes per ref, three decoded objects instead of 32 gave 345, and
  unmapping the pool's idle buffers gave 234.
