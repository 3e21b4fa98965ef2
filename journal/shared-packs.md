# Packs shared between small parts

## Problem

One PUT per small part costs $130,000 a month at 10,000 parts/s, and ClickHouse sends ten parallel PUTs
through the gateway for one insert. The target is 0.2 data PUTs per part in a burst. Sharing a pack
makes a part wait for others, and lets one survivor keep the whole pack stored.

## Method

One writer on the in-process emulator with the `s3` profile, in virtual time. 3,000 to 10,000 parts of
44 KB with Poisson arrivals. Then nine in ten are dropped at random and collected, without
[repacking](repacking.md).

## The interval between packs

While earlier small parts are still being committed, a pack closes no sooner than this after the last.
Each cell is the acknowledgement's p50 / p99 in ms, data PUTs per part, and stored per live byte.

| Interval | 8.25 parts/s | 33 parts/s | 300 parts/s | 2,500 parts/s |
|---|---|---|---|---|
| no sharing | 84 / 201, 1.00, 1.01 | 109 / 251, 1.01, 1.01 | 169 / 321, 1.02, 1.01 | 182 / 326, 1.02, 1.01 |
| 10 ms | 83 / 193, 1.00, 1.01 | 109 / 261, 0.96, 1.12 | 185 / 333, 0.28, 4.2 | 237 / 417, 0.016, 10.4 |
| **25 ms** | 86 / 209, 0.99, 1.05 | 119 / 274, 0.79, 1.6 | 203 / 333, 0.13, 6.2 | 244 / 422, 0.016, 10.4 |
| 50 ms | 90 / 216, 0.93, 1.16 | 134 / 302, 0.53, 2.4 | 208 / 372, 0.067, 8.6 | 266 / 457, 0.009, 10.4 |

25 ms is the shortest of these that meets 0.2 at 300 parts/s. It costs 2 ms at one writer's share of
the normal load, and 62 ms in the largest burst, where it saves 98% of the PUTs.

## The quiet interval

A one-file part is usually one of several parallel S3 PUTs, so its pack stays open until no part has
arrived for this long, and for 25 ms at most. The workload is 1,000 inserts, one a second, each of ten
objects that arrive within 3 ms.

| Quiet interval | Slowest of the ten, p50 / p99 ms | Data PUTs per insert |
|---|---|---|
| no sharing | 76 / 225 | 10.0 |
| 0.5 ms | 159 / 323 | 1.8 |
| **3 ms** | **78 / 244** | **1.0** |
| 10 ms | 83 / 214 | 1.0 |

## Wrong guesses

- An interval of 0 was expected to share whatever arrives together. It equals no sharing: parts never
  arrive at the same instant.
- A quiet interval that is too short is slower than none. It splits the burst, and the second pack
  presumably misses the head write of the first.
