# Committing an engine's parallel PUTs together

## Problem

ClickHouse writes a part as parallel PUTs, one per file, and waits for the slowest: 10 for a compact
part and 208 for a part of 100 columns. The gateway must make each durable before it replies. The
targets are at most 3 and 25 bucket PUTs, and a p99 no worse than directly on the bucket.

Treated as separate inserts, a compact part took over 4 PUTs. Its deduplicated files reached the ref
lane first and took a head write, and the others waited behind it for a second one.

## Method

Both use the `s3` profile. Latencies are p50 / p99 in ms, and PUTs are means per insert.

- *Model*: the production member in virtual time, where CPU time counts as zero. Files of
  ClickHouse's sizes arrive 0.3 ms (compact) or 0.4 ms (wide) apart. 3,000 and 500 inserts.
- *Real*: ClickHouse 26.7 on an `s3` disk, with one member per variant taking turns. With 60 to 200
  inserts per variant, a p99 is good to about 100 ms, so means are given too.

## Compact part, 44 KB

A commit of the gateway waits until no part has been begun or queued for the *quiet interval*, and for
parts that were begun in the last 20 ms, for at most 20 ms. Its pack is carried in the head
([small-part-latency.md](small-part-latency.md)), so the burst takes one round trip.

The real column ran on 9 cores of a busy host, which stretches bursts. A quiet machine gives 2.1 PUTs.

| Option | Model | PUTs | Real | PUTs |
|---|---|---|---|---|
| Directly on the bucket | 139 / 274 | 10 | 162 / 281 | 10 |
| No wait, head writes hedged (d8d5e3e) | 145 / 282 | 4.3 | | |
| No wait, not hedged | | | 197 / 323 | 4.1 |
| Wait, but packs close at once | | | 215 / 366 | 4.2 |
| Wait, quiet interval 0 | 76 / 212 | 2.0 | 134 / 352 | 2.7 |
| **Wait, quiet interval 2 ms** | **78 / 215** | **2.0** | 149 / 343 | 2.8 |
| Wait, quiet interval 5 ms | 81 / 219 | 2.0 | 141 / 309 | 2.7 |
| Wait, and hedge the head write | 75 / 151 | 3.0 | 121 / 290 | 3.9 |

The wait alone halves the PUTs and saves a round trip, but only if the pack also waits 3 ms for the
other files. The length of the quiet interval does not matter here. A hedge takes 64 ms off a p99 that
already beats the slowest of ten PUTs, and with renewals would exceed the budget of 3, so a head write
that carries its blobs is not hedged.

## Wide part, 39 MB

The packs are too large to carry, so a file takes two dependent PUTs where the direct side takes one.
Each row changes one thing from the second, with 500 upload threads in ClickHouse.

| Option | Model | PUTs |
|---|---|---|
| Directly on the bucket | 291 / 453 | 208 |
| As for a compact part (4e48b29) | 374 / 587 | 11.9 |
| **Hedge head writes at their median** | **369 / 527** | **14.3** |
| Hedge them at a third of the median | 355 / 501 | 17.0 |
| Shared packs of 3 MiB instead of 6 | 363 / 566 | 17.9 |
| Wait up to 300 ms for pending uploads | 328 / 539 | 8.5 |
| Hedge 25% of the pack PUTs instead of 2% | 370 / 587 | 13.2 |
| The last four together | 306 / 466 | 18.3 |
| ClickHouse's default of 100 upload threads (direct: 326 / 481) | 540 / 778 | 15.8 |

Real, on quiet 8-core machines: the mean latency in ms, and PUTs. Each column is one run.

| Option | 500 threads | 500 threads | 100 threads | Compact, 2 MB |
|---|---|---|---|---|
| Directly on the bucket | 553, 208 | 514, 208 | 530, 208 | 171, 10 |
| 4e48b29 | 755, 13.4 | | 871, 18.1 | 244, 4.0 |
| **A: the quiet interval also follows each queued commit** | 697, 13.3 | | | 234, 4.1 |
| **B: A, and the hedge at the median** | 688, 15.6 | 678, 14.7 | 827, 21.2 | 241, 4.5 |
| **B with 6 listener threads instead of 2** | | 631, 14.2 | | |
| B with packs of 3 MiB | | 648, 20.7 | 792, 26.4 | |
| B with a wait of 300 ms | | 642, 10.7 | 937, 14.4 | 235, 3.5 |
| B with both, and the hedge at a third | 638, 16.8 | | | |

Kept, in dbe092e:

- A gains 10 to 58 ms and costs nothing. The files of one pack reach the lane from different threads,
  so the first used to take a head write alone.
- The hedge gains 60 ms at p99 in the model, for 2.4 PUTs. The real runs are too short to confirm it.
- More listener threads gain 47 ms. Each PUT's MD5 is computed there.

Rejected:

- Smaller packs gain 30 ms, and exceed 25 PUTs at ClickHouse's default thread count.
- The long wait gains 36 ms when every file is in flight at once. With a limited number of uploads it
  loses 110 ms, because every wave waits for its slowest pack, and it would delay unrelated writers.

The p99 target is missed for wide parts. Even the best combination only approaches the direct side,
and only in the model.

## Wrong guesses

- The slowest of 208 PUTs was expected to be slower than two round trips. The second round trip
  follows the slowest of seven 6 MiB packs, and usually half of a head write that is already in flight.
- The model missed both A and the listener threads: in virtual time, the commits of a pack arrive in
  the same instant, and hashing is free.
- The largest loss was not in the gateway. With 100 upload threads, a wide part pays the second
  round trip in each of its waves, so `docs/gateway.md` raises `threadpool_writer_pool_size`.

A gateway that recognizes ClickHouse's `tmp_*` directories could acknowledge files before they are
durable, and commit at the rename. It was not built: the `s3` disk has no rename, and objects would no
longer be durable on reply.
