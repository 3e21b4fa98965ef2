# Small parts per second, and a hot table's neighbours

## Problem

A writer took 2,500 parts of 44 KB a second, and the fleet 9,500. The targets are 10,000 and 30,000. On
an overloaded writer, every table waited as long as the hot one.

## Rooflines

| Resource | Allows per part | Before | After |
|---|---|---|---|
| One member thread, at 10,000 parts/s | 100 µs | 290 to 330 µs | 77 to 96 µs |
| 32 cores, at 30,000 parts/s | 1,070 µs | | 1,500 µs at 15,000 parts/s |
| 4,096 connections, at 10,000 parts/s | 410 ms | | |

The 1,500 µs are 670 for the 20 readers, 470 for the writer, 280 for the generator and 70 for the emulator.
SHA-256 needs 40 of the writer's, and the kernel about 110.

## Changes

CPU time is from `/proc`, per thread, with one or four writers and two readers on a busy machine, in one
run each. It varies by about 10%. Rows marked *idle* are from an otherwise idle machine, with 20 readers.

| Change | Gain by itself |
|---|---|
| [mimalloc for small blocks](allocator.md) | Member thread: 292 to 201 µs |
| The caller's thread hashes and packs a small part, and its manifest is not decoded again (2899554). A shared pack's upload is tracked once (8496078), and a part is published without a task (8d35f90). | Member thread: 174 to 112 µs, together. The last two had 6% and under 1% of the profile. The writer's total hardly changes. |
| `NDEBUG`, which removes the assertions of Abseil and protobuf | *Idle*, at 5,000 parts/s: member thread 63% to 53% of a core; readers 2.33 to 1.95 cores |
| A checkpoint replays its log on a worker; pending relinks are indexed by checksum | A reader's member thread: 25 to 23 µs, within the noise. Its total does not fall. |
| One table lookup per transaction | Not timed alone. Those lookups had 8% of a reader's profile. |
| A large batch stays inline while its segment is stored (6b38e09) | p50 at 5,000 parts/s on one writer: 502 to 396 ms, together with the two changes before it |
| A request returns its body's memory before its commit; one table gets three quarters of it | With a hot table: no spooling, which took 160 µs; the others' p99 2,240 to 742 ms |

All together, on an idle machine, 03d05c3 and 1d5f776 alternating three times with 15,000 parts/s offered:
8,600 to 9,400 parts/s at a p50 of 3.1 to 3.7 s before, and 11,900 to 13,600 at 0.30 to 0.31 s after.

## The readers

Their profile is flat, and mostly cache misses: 20 processes each touch 4,000 tables. The shares below are of
a reader's samples at 4,000 parts/s, in one run each on a busy machine, with the libraries' assertions on.

| Change | Share before | After |
|---|---|---|
| A hash index beside the sorted maps of tables and version vectors (ec26d4c) | 6.9% in two lookup functions | 2.8%. A status request, which iterates over the tables, got slower: 2.4%. |
| A batch's nodes are checked in advance only after a miss (ec26d4c) | 2.8% | 0 |
| One search per changed part instead of three (ec26d4c) | 9.7% | 9.3%: the first search has the misses. |
| Pending relinks are kept encoded (43878c5) | 5.6% to copy and release them, and 1.8% to queue them | 2.7% to encode and queue them; the rest was not measured. |
| One protobuf message for all transactions of a batch (not kept) | 5.3% | 5.5% |

All together, on an idle machine, b152dea and 1632379 alternating three times. The ranges overlap, so the
gain is small and not established.

| Figure | Before | After |
|---|---|---|
| Parts/s, with 24,000 offered | 16,870, 17,790, 19,140 | 17,720, 19,150, 19,420 |
| The readers' µs per part at that rate | 697, 738, 827 | 641, 686, 733 |
| At 10,000 parts/s | 623, 637, 723 | 521, 616, 685 |

What remains is 20% to resolve and apply relinks, 11% to replay the log for checkpoints, 7% in `malloc`, and
the kernel. Caching decoded leaves, which looked promising in the code, was not built: decoding stayed under
1.2% in a run of 70 s.

Three later changes were timed only together, with every other change between dc9db10 and f24a4de. A shared pack returns
its parts' small memory when its PUT starts, a head lists that pack once instead of once per part, and coroutine
frames avoid mimalloc's aligned path. In three alternating runs, one writer went from 7,040, 8,270 and 8,350 parts/s
to 8,630, 8,810 and 9,110. Its member thread's profile was flat before them: 19% in the allocator, 10% in waking other
threads, and 8% in looking up each new name.

## Fairness

A hot table's backlog stood in four queues: the generator's connection pool, the budget for request bodies,
the member's executor, and upload memory. `FairSemaphore` lets 1 MiB per table compete for memory, and
grants that once per pass through the executor. A longer pass therefore admits fewer parts, and no limit
depends on the machine's speed. The other tables still share the hot table's packs of 6 MiB and its batches.

## Idempotency keys

A fixed count for 90 s at these rates would cost every writer 100 MB, and its start 50 MB of reads. Records
now have their commit time, and only a burst keeps more than 250,000.

## The relink commit delay

`small` for 30 s on `s3-strict`, one run each: a delay of 1.5 s instead of 1 s lowers the fleet's bill from
$1,227 to $1,146 a month, and raises the p99 until a replica's ref is durable from 1.11 to 1.57 s. With 1 s
that p99 was 2.3 s at 15,000 parts/s, so a burst commits after 0.75 s. Packs of 48 MiB were not tried: they
hold upload memory a third longer, which by its roofline takes the ingest ceiling below 4 GB/s.

## Not built

- Readers that do not apply and log every transaction of every writer. Their profile is flat, and they are
  45% of the total, so 30,000 parts/s on one machine needs shared logs.
- A segment as a required blob of its batch. It would keep heads small, but every reader of an unconfirmed
  head would have to expect a missing segment.
- Forming the next batch during a head write. It halves only the wait for the previous batch.
- Splitting `get_changed()`, and one burst detector: neither reached 1% of a profile.
- Beginning a part without a thread crossing, for an estimated 10 µs. The early refusal of a lapsed member,
  and the gateway's bursts, depend on it.

## Wrong guesses

- With the member thread at 70%, one writer stopped at 7,000 parts/s. The limit was the generator's 4,096
  connections divided by a latency of 0.58 s, in which a segment's PUT preceded each head write.
- Every part of a shared pack measured the pack's transfer rate, so one PUT moved the estimate by up to
  140 steps.
