# Reads of data larger than the cache

## Problem

Most servers only read, and three common reads lost to ClickHouse's `s3` disk. `strace` of ClickHouse and a log of the
member's loads showed why.

| Read | Cause |
|---|---|
| A cold point query took twice as long | ClickHouse reads a local disk's columns one after another: one GET each. |
| It downloaded 18 times the bytes | Each miss fetched 1 MiB, and three misses prefetched the other columns. |
| A scan of one column had half the speed | Each part of 10 MB took two round trips, and a thread reads its parts in turn. |
| A scan evicted the hot data | The disk cache was a plain LRU. |
| A second scan downloaded again | A cache write without memory was dropped. |

## Results

`bench/measure_small_cache.py`: 2 GB, a cache of 256 MiB, 8 threads. Three alternating runs of 568b0eb2, 5a3d0dc7 and the
`s3` disk, on 32 cores with a load of 50 to 180. Counts are reliable there, and times are not.

| Figure | Before | After | `s3` disk |
|---|---|---|---|
| Cold scan of one column, MB/s | 426, 467, 441 | 605, 446, 534 | 1,070, 806, 795 |
| Cold scan of ten columns, MB/s | 831, 842, 883 | 1,218, 1,129, 1,218 | 254, 239, 254 |
| Its GETs per GB | 980 | 660 | 3,920 |
| The member's peak memory in it, MiB (one run) | 412 | 622 | |
| Cold point query, p50 ms | 136, 136, 136 | 70, 69, 78 | 73, 71, 64 |
| Its download, MB | 3.4 to 3.6 | 0.9 to 1.2 | 0.2 |
| The same with direct I/O, p50 ms (one run) | 151 | 139 | 67 |
| Hot point queries, p99 ms: before a scan | 37, 38, 37 | 39, 29, 37 | |
| After it; their GETs | 161, 15, 189; 68, 21, 62 | 20, 17, 23; none | |
| During it | 51, 26, 37 | **69, 62, 154** | |
| Second scan of 1 GB that fits the cache†, MB downloaded | 235, 370, 524 | none | |
| The first scan†, MB/s | 1,090, 984, 1,125 | **617, 821, 833** | |

† No store latency, `--memory-limit 512MiB`, 32 threads. The first scan now runs at the speed of the cache's writes.

Hot queries are slower during a scan. That was not traced; the faster scan takes more CPU, and its writes share the disk's threads.
Cold merges of four parts are unchanged, in one run: 18.4 and 18.8 s with 100 columns, 3.0 and 2.6 s with ten, with equal GETs.

## Each change by itself

One or two runs each.

| Change | Effect |
|---|---|
| `local_filesystem_read_prefetch`, with which ClickHouse calls `posix_fadvise` for all columns first | Point query: 126 to 55 ms. Three warm scans take 6.3 to 6.5 CPU seconds instead of 5.8 to 6.3. ClickHouse skips the call with direct I/O. |
| A read under 128 KiB fetches only its blocks | Point query: 3.2 to 0.9 MB. |
| A new stream starts with the length of recent ones in files of its name, in GETs of 2 MiB | One column: about 445 to 535 MB/s. **Ten columns: 800 to 690**, because 80 streams exhausted the read memory, and the rest read without any read-ahead. |
| The read-ahead borrows idle upload memory, and streams share it evenly | Ten columns: 1,700 MB/s, against 950 in the same minute. One column: 650 against 465. |
| Segmented LRU | No GET for hot data after a scan. |
| A scan waits for the cache's writes | No download in a second scan. |

## The eviction order

- One hit does not end the probation, because a scan reads some blocks twice. Hits of half the chunk do.
- Protected entries that are no longer read would confine a new working set to a quarter of the cache. So the cache remembers
  the evicted chunks that a plain LRU would still have, and protects one whose blocks are downloaded again. Such a working set is
  downloaded twice instead of once.
- Written files are protected at once. Otherwise a writer's scans would make its merges download.

## Misses

**One column reaches 0.6 of the `s3` disk; the target was 1.5.** A part now takes one round trip, of about 60 ms for the slowest of
its six GETs. Twenty parts on eight threads take three or four in sequence. The `s3` disk prefetches across parts, and ClickHouse
tells a local disk nothing about the next part.

| Option | Result |
|---|---|
| `allow_prefetched_read_pool_for_local_filesystem`, which needs another read method | 310 to 560 MB/s, and 730 to 800 with `filesystem_prefetch_step_bytes` of 16 MB. `pread_threadpool` makes warm scans four times as slow. |
| Prefetching the column in the table's other parts | Not built. The mount cannot know which partitions a query has pruned, so it would help only unfiltered scans. |

**A point query downloads five times the bytes; the target was three.** It reads 66 KB of each column, and the verified block has
256 KiB. Blocks of 64 KiB would give about 2.2 times and save 2 ms, by computation. They would raise a manifest from 30 to 78 KiB
per GiB, and one chunk could have two block sizes in caches that are keyed by its hash. That was not built.

## Wrong guesses

- The first version let only extents above 512 KiB wait for the disk. A scan without memory loads single blocks, and its second run
  still downloaded 42%.
- A wider read-ahead seemed free, until the log showed no free read memory for three quarters of the reads in a scan of ten columns.
