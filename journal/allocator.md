# The program's allocator

## Problem

The fleet misses 10,000 small parts a second, and a third of a busy writer's member thread is in
`malloc` and `free` ([fleet-throughput.md](fleet-throughput.md)). Preloading tcmalloc removed the miss.
Commit 0698a47 links gperftools 2.18 into `blobpool`, and forwards `malloc_trim` to it. Commit 4e573d4
reverts that.

## Comparison

086dbc2 against 0698a47, which differ in the allocator alone. The load generator is the same program,
so it changed its allocator too. The emulator did not.

| Figure | Runs of each | glibc | tcmalloc |
|---|---|---|---|
| `many-small`, 10,000 parts/s offered for 20 s | 3 alternating, 32 cores | 7,090 to 8,570/s | 9,905 to 9,987/s |
| Its p99 | | 3.8 to 6.9 s | 0.73 to 0.82 s |
| 15,000 parts/s offered for 8 s | the same | 9,730 to 10,310/s | 11,990 to 12,910/s |
| `ingest` for 30 s: p99 of 44 KB | the same | 268 to 284 ms | 251 to 272 ms |
| p99 of 60 MB | | 629 to 644 ms | 584 to 619 ms |
| A writer's memory | | 655 to 659 MiB | 656 to 673 MiB |
| Ingest on one core | the same | 0.70 to 0.80 GB/s | 0.70 to 0.79 GB/s |
| Cold load of 2.7 million refs | 3, one machine of 8 cores each | 5.5 to 5.9 s, 819 MiB | 3.8 to 5.3 s, 688 MiB |
| Full round, 10 million blobs | 3 pairs, 8 cores | 76 to 79 s | 73 s |
| The leader's peak memory | | 561 to 588 MiB | 751 to 999 MiB |
| The same at 100 million | 1, on different machines | 916 MiB | 1,471 MiB |
| Recovery from a 40 s outage: median, mean, worst | 37 pairs, both orders, 8 cores | 1.48, 1.83, 5.9 s | 1.67, 2.26, 6.5 s |
| Runs over 3 s | | 5 | 8 |

tcmalloc recovered more slowly in 23 of the 37 pairs. That does not prove a difference (a sign test
gives p = 0.19), and does not exclude one. The cause was not profiled.

Two settings were tried against the leader's peak, in one run each:

| Setting | Peak at 10 million | Cold load |
|---|---|---|
| `TCMALLOC_RELEASE_RATE=100` | 1,055 MiB | 5.9 to 6.5 s |
| `TCMALLOC_AGGRESSIVE_DECOMMIT=1` | 698 MiB | 6.9 to 7.8 s |

## Why not tcmalloc

Any member can lead the collector, and a writer at 2 GB/s takes 700 MiB, so a peak of
1,471 MiB on top of that would pass the default limit of 2 GiB. Recovery time is the first goal after
the promises, and the gain appears at 300 times the target's part rate.

## Decision: mimalloc for small blocks

The guess was that the collector's peak came from its large blocks, and the member thread's time from
small ones that another thread frees. So `malloc` now selects the allocator by size (0b60545). One run of
each, on a busy machine, at c4be091:

| Blocks from mimalloc 3.4 | Member thread, µs per part | A reader's peak | The leader's peak at 5 million blobs | After its round |
|---|---|---|---|---|
| none | 292 | 83 MiB | 637 MiB | 100 MiB |
| up to 8 KiB | 210 | 80 MiB | 609 MiB | 106 MiB |
| up to 96 KiB | 201 | 97 MiB | 615 MiB | 141 MiB |
| the same, with huge pages | 200 | 126 MiB | | |

The limit is 64 KiB, which includes a small part's receive buffer, and huge pages are off. Recovery times
were not compared again.

## Wrong guesses

- *tcmalloc only needs its own release call.* Memory after a round was about the same; the peak was not.
- *A series of slow recoveries, up to 6.2 s, was caused by tcmalloc.* On the same machines glibc
  also needed up to 5.9 s. Three runs per scenario had been too few to show that tail.
