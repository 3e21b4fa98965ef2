# Acknowledging a small part in one round trip

## Problem

The target for a 44 KB part is p50 110 ms and p99 250 ms. On the `s3` profile one PUT takes p50 70 ms
and p99 200 ms, so a pack PUT followed by a head PUT cannot meet it, whatever the code does.

## Method

One writer and one follower on the in-process emulator with the `s3` profile, in virtual time, so
CPU time counts as zero. 6,000 inserts of 44 KB with Poisson arrivals. 8.25 parts/s is one writer's
share of the target of 33. Latencies are p50 / p99 in ms. Figures on real processes are in
[the runs of 0.2.0](runs-of-0.2.0.md).

## Options

*Carry* means that the pack's PUT runs beside the head write, and the head holds the pack's bytes
until that PUT is confirmed. *Hedge* is the delay after which the head write is sent again.

| Carry | Hedge | 1 part/s | 8.25 parts/s | 33 parts/s | Head PUTs/s at 8.25 |
|---|---|---|---|---|---|
| no | none | 151 / 326 | 174 / 375 | 196 / 399 | 6.9 |
| no | at the median | 151 / 313 | 173 / 354 | 198 / 367 | 10.4 |
| no | 20 ms | 142 / 280 | 161 / 308 | 183 / 334 | 14.3 |
| yes | none | 74 / 228 | 96 / 264 | 131 / 330 | 7.0 |
| yes | 1.5 medians | 74 / 205 | 96 / 251 | 132 / 313 | 8.3 |
| yes | at the median | 74 / 197 | 94 / 240 | 131 / 309 | 10.5 |
| yes | 0.6 medians | 73 / 181 | 94 / 226 | 126 / 290 | 13.2 |
| yes | 20 ms | 68 / 163 | 84 / 201 | 116 / 283 | 14.4 |
| **yes** | **a third of the median if the head carries a blob, else the median** | 68 / 164 | **85 / 203** | 119 / 287 | 14.2 |

By itself, carrying gains 78 ms at p50 and 111 ms at p99, and costs no request. By itself, an early
hedge gains 13 ms and 67 ms, and doubles the head PUTs: about $95 a month per busy writer. Neither
alone meets the p99 target. The design without carrying is commit 870f8b6.

A hedge at 0.6 medians is the worst bargain: nine writes in ten are hedged anyway, so the earlier
hedge costs 9% more and takes off another 25 ms.

## What was not built

- Making the batch count only if its blobs exist. Every reader of a head would need a request per
  blob, and a late PUT would change a committed head's meaning.
- Moving carried parts into a shared pack afterwards. The ref would change its manifest, and every
  follower would relink twice. Naming the final key at once needs neither, and concurrent parts
  already share a pack: 0.13 data PUTs per part at 300 parts/s.

## Limits and wrong guesses

- A head carries at most 256 KiB, and nothing while head writes are slow, because a large head
  endangers the lease in a bandwidth storm. A burst exceeds that budget and takes two round trips:
  191 / 354 ms at 300 parts/s on one writer.
- The deferred PUT was first hedged like any other, which gave 1.02 data PUTs per part for no gain.
- A lease was expected to survive 7 s of latency on every request, since two writes fit in 20 s. It
  survives 6 s: beyond that a reply's `Date` no longer proves the write timely, and the read-back is a
  third round trip.
- Amazon S3 may answer overlapping conditional writes of one key with 409. A hedge then never wins, so
  a member stops early hedges for a minute after any 409, and gets the row "yes, none".
- A head that carries no blob is now hedged at 1.5 medians, not at the median. By the rows with carrying,
  that saves a fifth of its PUTs for 11 ms at p99, of an insert that takes several hundred.
