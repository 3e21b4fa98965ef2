# Pack and chunk sizes

## Problem

A PUT costs $0.005 per 1,000 whatever its size, and one connection moves 90 MB/s. Large packs are
therefore cheap but slow, and they keep more dead space when only some of their chunks are reused. The
targets are a p99 of 600 ms for a 60 MB part, and $3,200 a month for all requests at 2 GB/s, where one
data PUT a second is $13.

## Method

One writer on the in-process emulator with the `s3` profile, in virtual time, so CPU time counts as
zero. The client sends at 2 GB/s, and parts arrive at random, 8.25 a second.

| Column | Workload |
|---|---|
| 60 MB part | 400 parts of ten columns |
| PUTs/s | 200 parts with lognormal sizes of mean 60 MB and 10 or 100 columns, scaled to 2 GB/s |
| Stored / live | 80 such parts; 80 more that repeat half of their files; the first 80 dropped and collected, without [repacking](repacking.md) |

## Pack size

With 4 MiB chunks. A pack grows to a quarter of the bytes that its stream has sealed, up to three
times the initial size.

| Initial size | 60 MB part, p50 / p99 ms | PUTs per 60 MB part | PUTs/s | $ a month | Stored / live |
|---|---|---|---|---|---|
| 8 MiB | 331 / 548 | 9.2 | 239 | 3,100 | 1.19 |
| 12 MiB, no growth | not run | not run | 195 | 2,530 | 1.21 |
| **12 MiB** | **375 / 562** | **5.1** | **161** | **2,090** | **1.22** |
| 16 MiB | 402 / 611 | 4.1 | 125 | 1,620 | 1.27 |
| 32 MiB | 571 / 771 | 2.0 | 76 | 980 | 1.30 |

12 MiB is the only size that meets both targets: 8 MiB leaves nothing for head writes and reads, and
16 MiB misses the latency. Growth by itself saves $440 a month. It raises the p99 of the lognormal
parts, which is that of the largest, from 1.07 to 1.30 s.

No size keeps dead space under 10% when files are reused, because small columns share packs at any
size. That needs repacking.

### Growth by part

Growth by stream helped little with 326 MB in 88 columns, which is 70% of the bytes of `bench ingest`:
each large file started again at 12 MiB. A part now gets 36 MiB packs after its first 60 MiB. On real
processes the data PUTs fell from 154 to 133 a second, or $270 a month, and a 60 MB part still takes 5.1
PUTs. The estimate was 115 a second. The price is that such a part's later files share packs up to 36 MiB,
which leaves more dead space after a mutation; that was not measured.

### Expected size and memory contention

A large part's latency is that of its last packs, so its five small ones gain little. The HTTP API now passes
Content-Length on, and a part of 96 MiB or more has only large packs.

But a byte holds its memory for its pack's whole PUT: 0.5 s at 36 MiB, and 0.22 s at 12 MiB. A writer's
576 MiB therefore sustain at most 1.2 GB/s with large packs, which had lowered the fleet's ceiling. Packs are now
small while several writers wait for memory.

One writer with a quarter of the fleet's load, on real processes and a busy machine, one run each:

| Packs | Data PUTs/s at 0.5 GB/s | GB/s of 1.5 offered | Its p99 of 60 MB, s |
|---|---|---|---|
| Release 0.1.0 | not run | 1.40 | 0.86 |
| Growth by part | 33.1 | not run | |
| With the expected size | 28.7 | 0.89 | 4.84 |
| and small from 4 waiters | not run | 1.55 | 0.78 |
| **from 3 waiters** | **29.4** | **1.49** | **0.74** |
| from 2 waiters | 29.4 | 1.39 | 0.72 |
| from 4 waiters, each of which then gets 17 MiB instead of 5 | not run | 1.45 | 1.02 |

On the fleet, in three alternating runs of dc9db10 and f24a4de, data PUTs fell from 133 to 119 a second, and the strict
bill from $2,470-2,481 to $2,286-2,293. The ceiling rose from 4.1 and 4.2 to 6.1 GB/s on a quiet host, and from 3.8 to
4.3 and 4.4 on a contended one.

The expected size raised the p50 of a 326 MB part from 0.79 to 0.87 s. Its first files now also share packs of
36 MiB; the dead space after a mutation was not measured. The mount and the gateway pass no size.

## Chunk size

With 12 MiB packs. The chunk is also the size of a scan's GET. Reads are of one 2 GiB file.

| Chunk | 60 MB part, p50 / p99 ms | PUTs/s | Manifest per GiB | Scan | GETs per GB | 64 KiB read, p50 |
|---|---|---|---|---|---|---|
| 1 MiB | 370 / 599 | 153 | 114 KiB | 0.50 GB/s | 997 | 26 ms |
| **4 MiB** | **375 / 562** | **161** | **30 KiB** | **1.22 GB/s** | **250** | **28 ms** |
| 8 MiB | 379 / 568 | 167 | 15 KiB | 0.94 GB/s | 123 | 32 ms |

Writes hardly depend on it. A scan with 1 MiB chunks is limited by its 36 GETs in flight, and one with
8 MiB chunks by the read budget. A short read fetches a sixteenth of a chunk. Files in these workloads
are either equal or unrelated, so every size finds the same duplicates; a file that shares only a
prefix loses less than one chunk.

## Limits and wrong guesses

- The design began with 8 MiB chunks and one blob per chunk. Making the pack, not the chunk, the unit
  of upload lets the two sizes be chosen separately.
- A mutation uploads a whole new manifest, so its overhead passes 64 KiB for parts of over 2.2 GB.
  Chunk lists stored apart from the manifest would remove that, at the price of a second GET for a
  cold read and more reads for the collector. It was not built.
