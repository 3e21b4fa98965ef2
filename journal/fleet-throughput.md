# What limits the fleet's bytes and parts per second

Unless a figure says otherwise, it is the range of three runs of `bench/measure_fleet.py` on an idle
32-core machine, with the commits alternating. "Before" is 31cd0f5 and "after" is cad7be7, which has
all the changes below. They were timed together; each is matched to the figure that it can affect.

## Rooflines

| Resource | Limit | Measured |
|---|---|---|
| Upload memory | 4 writers × budget ÷ the 0.5 s of a 36 MiB pack's PUT: 3.8 GB/s with 448 MiB, 4.8 with 576 | 3.7-3.8 and 4.7-4.8 GB/s |
| Latency of 60 MB | The slowest of five PUTs, then a head write: p99 of 555-560 ms in the model below | 549-600 ms at 2 GB/s |
| One member thread | 1 s ÷ about 340 µs per small part | 2,400-3,000 parts/s per writer |

## Upload memory

The first runs gave a 60 MB part a p99 of 592-642 ms at 2 GB/s, with most cores idle. A discrete-event
model of one writer (Poisson parts, 2 GB/s of input, the pack sizes, lognormal PUTs) gave the same,
and showed why: two 326 MB parts within half a second exhaust the budget. The options, in the model,
as p99 in ms:

| Budget | Order of waiters | 60 MB at 2 GB/s | 326 MB at 2 GB/s | 60 MB at 3.1 GB/s |
|---|---|---|---|---|
| unlimited | | 559 | 941 | 556 |
| 448 MiB | arrival | 641 | 1,719 | 1,255 |
| 448 MiB | uploads past 64 MiB last | 599 | 1,930 | 751 |
| 448 MiB | the same, and they leave a fifth free | 553 | 4,228 | 551, but large parts fall behind for good |
| **576 MiB** | **arrival** | 585 | 1,185 | 631 |
| 576 MiB | uploads past 64 MiB last | 579 | 1,188 | 613 |

Priorities only move the wait to the large parts, and gain nothing once there is memory, so they were
not built. Smaller packs hold memory for less time, but the bill has no room for them. Blobs now get
9/16 of the memory limit instead of half, and uploads the whole difference (6863876). That leaves
896 MiB for refs, the collector and connections.

| | Before | After |
|---|---|---|
| Ceiling, GB/s | 3.72-3.81 | 4.66-4.79 |
| 60 MB p99 at 2 GB/s, ms | 580-643 | 549-593 |

## A writer that is offered too many small parts

With a third of 10,000 parts/s in one table, its writer fell seconds behind. Three causes:

1. The generator had 1,024 connections to a member, and a pending insert occupies one. It has 4,096.
2. Each upload that waited for memory polled every 50 ms for packs to flush, though it had none, and
   the semaphore served one waiter per pass through the executor's queue. On a busy machine, mending
   both (e821358) took the member thread from 900 to 410 µs per part, in one run each.
3. A third of what remains is in glibc's `malloc` and `free`.

| | Before | After |
|---|---|---|
| `many-small`, parts/s | 8,610-9,660 | 9,680-9,930 |
| `many-small`, p99 in ms | 873-1,954 | 700-899 |
| `burst`, parts/s | 7,600-7,770 | 7,630-8,310 |

That includes one thread crossing less per insert (29819a2), which was not timed alone. On an idle
machine the gain is small, because the allocator dominates.

| Allocator | Member thread, µs per part (busy machine, two runs) | The idle machine (one run) |
|---|---|---|
| glibc | 411, 534 | 9,240 parts/s over 20 s, with a collector round |
| glibc with `mxfast=0` | 472 | |
| glibc with `tcache_count=2000` | 378 | |
| gperftools' `libtcmalloc_minimal` | 250, 280 | 9,980 of 10,000 and 13,860 of 15,000 parts/s, over 8 s |
| mimalloc, behind a `malloc` that forwards to it | 228, 241; but a reader takes 124-135 MiB instead of 76-83 | |
| jemalloc 5.3 from conda-forge | crashes at startup when preloaded | |

[allocator.md](allocator.md) has the decision, and [small-part-throughput.md](small-part-throughput.md)
the later work.

## Thread crossings of a large upload

A profile at 500 MB/s showed the member thread spending over half of its time in wake-ups, one per
256 KiB, and the receiving threads 22% in page faults, because the idle buffers were capped below the
budget's fluctuation. One crossing per MiB and a cap of 512 MiB (9d879c9) took the four writers from
3.76-4.02 cores to 3.59-3.64 at 2 GB/s. The two were not timed separately.

## Wrong guesses and measuring errors

- The first run gave 1.3 GB/s on nine dedicated cores. They lost about 30% to steal time while other
  cores of the virtual machine were busy.
- Preloading mimalloc seemed to gain nothing. conda-forge's build does not export `malloc`, so the
  comparison was of glibc with itself. It shows the noise: 3.3 to 3.9 GB/s at 4 GB/s offered.
- A run had acknowledged 2.09 million of 2.7 million parts. The generator sheds operations above
  200,000 pending, and reported them as `overloaded`, like a member's refusal. Skipped reads and drops
  were not counted, and parts that were not durable at the end were left out of the durability lag.
  The report now gives the outcome of every scheduled operation (a814a57). That run was not repeated.
