# Writing the head beside the last packs

Parallel commits have since been removed, because they [lost data](bugs/repack_names_abandoned_upload.md).

## Problem

A part above 256 KiB is too large for a head to carry, so its insert took two dependent PUTs: the
packs, and then the head.

## Design

As in CockroachDB's parallel commits, the head lists the blobs in flight, and the batch counts once all
exist (`spec/parallel_commit.pml`). A head has one unconfirmed batch, so the next head write must wait
for those blobs. The question is therefore when to start the commit.

## Figures

One member in virtual time, on the `s3` latency profile: Poisson arrivals, 500 to 4,000 inserts per
column, one seed, no CPU time. Each figure is p50 / p99 in ms. Those of 60 MB rest on 500 inserts, so
their p99 is uncertain by tens of milliseconds.

| The commit starts | 2 MB, 1/s | 2 MB, 8/s | 2 MB, 50/s | 60 MB, 8/s | 44 KB, 4/s, beside 60 MB, 4/s |
|---|---|---|---|---|---|
| after the uploads | 171 / 335 | 193 / 375 | 212 / 388 | 353 / 550 | 84 / 198 |
| with the uploads | 104 / 249 | 128 / 292 | 167 / 331 | 291 / 544 | 166 / 541 |
| **after their expected transfer time** | 113 / 257 | 135 / 299 | 173 / 321 | 291 / 483 | 90 / 262 |
| 25 ms after that | 130 / 264 | 150 / 311 | 183 / 325 | 300 / 460 | 86 / 304 |
| as chosen, with a hedge after 20 ms | 107 / 231 | 124 / 268 | 166 / 326 | 284 / 452 | 92 / 283 |

One PUT of 2 MB has a median of about 92 ms. The insert is the slower of two PUTs, and at higher rates
also waits for the head write in flight.

Starting with the uploads doubles the latency of small inserts beside large ones. The chosen delay is the
pack's size over a running median of the transfer rate, and leaves them a longer tail only. The early
hedge gains 6 to 11 ms for a second PUT per commit, which is not worth its price. A lone upload under 4 MiB
has no delay, because its transfer is shorter than a head write.

Not built: staged transactions outside the log, which would let later batches overtake a slow one. Their
order would be unknown to a judge, and every reader of the log would need a second path.

## When not to commit in parallel

The cost falls on the other commits, which wait for the slowest pack of the unconfirmed batch. That wait is
long when uploads compete: under sustained ingest, and in the backlog after any storm.

| Rule | Result |
|---|---|
| Suspend for 10 s after a retraction | Kept, for a store on which even a lone PUT is late. It misses uploads that are each less than 0.5 s late. |
| Also for the first 10 s of a lease (9ab91fb) | Recovery from an outage fell from 2.6-3.5 s to 1.0-1.2 s. It covers no storm without a lapse, and no sustained load. Removed. |
| **Not while any upload of the member is overdue, or other writes have over 32 MiB in flight** | Needs no timer, and a lone insert of any size is unaffected. At 2 GB/s, large parts lose most of their gain. |
| **Decide again when the batch is formed** | In traces after a stall, the requests that had queued behind a retracted batch caused a second retraction, of 0.9 s. |

## Wrong guesses

- It first seemed that callers must opt in, because `finish()` no longer proves the upload. Repeating a
  failed PUT for as long as its staged part lives keeps the contract of `StagedPart`, so the API, the
  gateway and the mount needed no change.
- Only `append_staged_part()` passed pending uploads from one write to another. The simulator found a
  dangling ref from the repacker, which also reuses an uncommitted blob. Now every pin of a blob depends
  on its pending upload.
- It seemed that the suspension after a retraction covers overload. But after a 40 s outage the backlog's
  uploads wait for each other, and each batch waited for them: a writer's first small insert took 0.1 to
  3.5 s. In runs side by side on one busy machine, 24 members recovered in 2.4 and 3.8 s, and in 0.7 and
  0.8 s without parallel commits.
- Parallel commits were suspected for the lower ingest ceiling, and for the slow recovery from 80% 503s. With
  the backlog rule both remained. Their causes were [large packs](pack-and-chunk-sizes.md#expected-size-and-memory-contention)
  and [the mmap lock](request-scheduler.md#the-mmap-lock).

## Against release 0.1.0

`bench/measure_fleet.py`, three alternating runs on 32 cores. The commits differ in much more than
parallel commits, so the attribution of the losses to them is a guess.

| | 25f985d | 9ccb87a |
|---|---|---|
| `ingest`, 60 MB: p50; p99, ms | 400 to 420; 557 to 619 | 339 to 347; 491 to 560 |
| `ingest`, 44 KB: p50; p99, ms | 90 to 101; 221 to 291 | 105 to 113; 285 to 477 |
| `ceiling`, GB/s | 3.71, 4.82, 4.83 | 3.97, 4.06, 4.29 |
| `ceiling`, p99 of 60 MB, s | 1.5 to 2.4 | 5.4 to 6.3 |

## With the backlog rule

Three alternating runs on 32 cores, with one emulator version and a second fleet on the machine. The host was
contended in one run of dc9db10, and in two of f24a4de. The pack sizes differ too.

| p50; p99, ms | dc9db10 | f24a4de |
|---|---|---|
| `ingest`, 44 KB | 103, 112, 122; 302 to 321 | 96, 108, 120; 289 to 327 |
| The same, strict | 114, 119, 143; 316, 332, 668 | 109, 120, 127; 291, 297, 480 |
| `ingest`, 60 MB | 383, 390, 435; 575 to 761 | 415, 430, 443; 705 to 866 |
| A lone 2 MB, p50 | 136 to 148 | 127 to 129 |
| A lone 60 MB, p50 | 339 to 374 | 329 to 342 |

The gain of small inserts is within the noise, and large ones lose about 40 ms at 2 GB/s. A third of dc9db10's lone
inserts fell in its suspension at the start of a lease.

A higher limit on the other writes' bytes shortens the median of large inserts, but no p99, so it stays at
32 MiB. These are three alternating runs of 337520a on a quiet machine, with only that constant changed:

| `ingest-unsampled`, p50; p99, ms | 32 MiB | 192 MiB |
|---|---|---|
| 44 KB | 98 to 105; 249, 261, 278 | 95 to 99; 271, 272, 355 |
| 3.7 MB | 231 to 237; 572 to 620 | 208 to 220; 636 to 783 |
| 60 MB | 396 to 407; 758 to 801 | 368 to 381; 793 to 871 |
| Recovery from four kinds of storm, s | 0.8 to 1.8 | 0.9 to 1.5 |

So this limit did not raise the p99 of 60 MB above dc9db10's. The larger packs of large parts, which saved
$190 a month, are the remaining suspect.

## The p99 of 60 MB

`ingest` with two writers, one reader and half the rate, on 8 mostly idle cores. Each column is one run of 70 s, with about
265 parts of 60 MB, so a p99 is uncertain by some 40 ms. The bill is the same within 2%.

| p50 / p99, ms | Defaults | `--memory-limit 6GiB` | No parallel commit of a pack above 18 MB | None at all | None, and 6 GiB |
|---|---|---|---|---|---|
| 60 MB | 381 / 682 | 372 / 638 | 405 / 682 | 408 / 658 | 418 / 606 |
| 44 KB | 100 / 328 | 100 / 404 | 99 / 305 | 95 / 223 | 99 / 247 |

Waiting for upload memory explains about 50 ms. The rest is mostly the store: the slowest of five PUTs, each of 199 / 334 ms,
and then up to two head writes of 66 / 170 ms. So 550 ms needs smaller packs or more hedges, and both raise the bill.
At this load, parallel commits gain large parts 30 to 45 ms at the median, and cost small ones 100 ms or more at p99.
