# Benchmark runs of release 0.2.0

These are the runs up to commit 321071d. [Performance](../docs/performance.md) has the current figures.
Commit 8e879576 has the scripts that [have since been removed](benchmark-command.md#removed-scripts).

Every figure is measured on real processes against the [emulator](../docs/emulator.md#latency-profiles)
with its `s3` profile, without TLS, on virtual machines with AMD EPYC processors. *Strict* is the worst
behaviour that is reported of Amazon S3, over TLS: prefix the command with `BLOBPOOL_STORE_LATENCY=s3-strict
BLOBPOOL_STORE_TLS=1`. Nothing has been measured on Amazon S3 itself. Dollars are request prices for a month
of 30 days. A missed target is in bold. Run `make build test-tools` first. The
[journal](runs-of-0.1.0.md) has the figures of release 0.1.0.

| Section | Measures |
|---|---|
| [The fleet](#the-fleet) | Ingest, request bill, acknowledgement latency, replica lag, 240 members |
| [Small parts](#small-parts) | Parts per second, and a hot table's neighbours |
| [Storms and recovery](#storms-and-recovery) | Throttling, outages, restarts |
| [Large namespaces](#large-namespaces) | 24 members with 2.7 million refs each |
| [Data path](#data-path) | Speed per core, reads, deduplication, stored bytes |
| [Slow clients](#slow-clients) | What 2,000 of them cost the others |
| [Garbage collection](#garbage-collection) | Rounds and deletes, up to 100 million blobs |
| [Every load at once](#every-load-at-once) | A storm and a killed writer at 2 GB/s, during a full round of 100 million blobs |
| [ClickHouse](#clickhouse) | One server against direct S3 disks, and a fleet of 24 |

## The fleet

`scripts/python bench/measure_fleet.py ingest --duration 30` ([scenarios](../docs/bench.md#measuring-a-fleet)), three
runs. 4 writers, 20 readers, the collector, the emulator and the load generator share an idle 32-core machine.
**The emulator checks every blob's checksum and then discards most of its bytes**, so only small parts are read
back. No run had a wrong answer, a failed operation or a lease lapse. Both columns ran at the same
time, and the host was contended in two of the three runs, which raises their latencies. The `s3` latencies are
instead from three quiet runs of `ingest-unsampled --duration 35`, which reads back every size, for $2,552 to $2,564.

| Figure | Target | `s3` | Strict |
|---|---|---|---|
| Ingest, all that was offered | 2 GB/s | 2.05 GB/s | 2.04 GB/s |
| The writers' cores; a writer's peak memory | | 3.4 to 3.8; 742 MiB | 5.1 to 5.8; 788 MiB |
| Request bill, with 100 reads/s | $2,400 | **$2,441 to $2,460** | $2,286 to $2,293 |
| Insert of 44 KB, p50 | 100 ms | 98, 99, **105 ms** | **109, 120, 127 ms** |
| p99 | 250 ms | 249, **261, 278 ms** | **291, 297, 480 ms** |
| Insert of 60 MB, p50 | | 396 to 407 ms | 414 to 482 ms |
| p99 | 500 ms | **758, 790, 801 ms** | **730, 796, 940 ms** |
| Replica lag through the API, p99 | 50 ms | 14 to 16 ms | 19 to 40 ms |
| The replica's own ref is durable, p99 | 2 s | 1.6 s | 1.6 s |
| Highest ingest (`ceiling`, 12 s, alone) | 4 GB/s | 4.3 and 4.4 GB/s contended; else all 6.1 | |
| An otherwise idle writer, p50 (`http-2mb --rate 2`; `http-60mb --rate 1`) | | 127 to 129 ms; 329 to 342 ms | |

- **The bill** is 119 data PUTs/s ($1,540); most of the rest is head writes, which `s3` also hedges.
- **A small insert** waits for the rest of the head write in progress, and then for its own. The strict store
  refuses overlapping writes, so neither can be hedged: with no CPU time at all, that takes 96 / 264 ms at
  p50 / p99.
- **A large insert** at this load usually commits after its uploads, because a
  [parallel commit](parallel-commit.md) would delay the others.
- **The ceiling** is upload memory. In that overload, the p99 of a 60 MB part is 1.0 s, or 3.3 to 4.3 s contended.

`mixed` and `240-members` write 65 MB/s, in one run of 20 s each. Latencies are p50 / p99.

| Members | Insert of 44 KB | Replica lag | Requests/s per writer | per reader | Request bill |
|---|---|---|---|---|---|
| 24 | 93 / 206 ms | 0.9 / 2.5 ms | 25 | 9.4 | $1,543 |
| 240 | 105 / 230 ms | 1.3 / 5.0 ms | 48 | 8.0 | $5,473 |

## Small parts

`scripts/python bench/measure_fleet.py SCENARIO --rate RATE --duration 7` inserts parts of 44 KB. The writers,
20 readers, the emulator and the generator share an otherwise idle 32-core machine; `one-writer` at 1,000 and
at 5,000 ran together. A range covers three runs. No operation failed, and no lease lapsed.

| Figure | Scenario, rate | Target | Measured |
|---|---|---|---|
| Parts/s, four writers | `many-small`, 24,000 | 30,000 | **17,700 to 19,400** |
| p99 at half the target | `many-small`, 15,000 | 500 ms | **898 to 1,228 ms**, at 11,900 to 13,600 parts/s |
| Parts/s, one writer | `one-writer`, 12,000 | 10,000 | **8,600 to 9,100** |
| p99 at half the target | `one-writer`, 5,000 | 500 ms | 447, 485, **551 ms** |
| p99 beside a hot table | `hot-table`, 20,000 | twice the 328 to 344 ms of `one-writer`, 1,000 | 649 to 669 ms; the hot table 8.5 to 9.4 s |

Four writers are limited by the machine: a part costs about 1.5 ms of CPU time, of which the readers take 45%,
because each applies and logs every transaction. At that limit, a replica's own ref is durable after a p99 of
**2.4 to 3.6 s**. One writer is limited by its member thread, at about 90 µs per part, and by the latency of its
6,000 pending inserts. A hot table's neighbours still share its packs, its batches and the network threads.

## Storms and recovery

`scripts/python bench/measure_recovery.py [SCENARIO]...` starts 4 writers and 20 readers with 1,500 tables
each, with default settings. The load is 33 parts/s (68 MB/s), merges and 100 reads/s. Clients retry until they
succeed, so 40 s of outage leave a backlog of 4,000 reads and 2.7 GB of inserts.

*Recovery* is the time from the end of the fault until the worst member is live with every table, has
then acknowledged an insert, and has then served a file that it had not cached. Each value is one run
on 8 cores, for the members, the emulator and the clients together. No run gave a wrong answer.

| 40 s of | Scenario | Recovery, target 3 s | Strict | Smallest lease margin |
|---|---|---|---|---|
| 150 requests/s for all | `rate_limit` | 0.9, 1.0, 1.0 s | | 15.9 s |
| 80% 503s | `mostly_503` | 1.3, 1.5, 1.5, 2.1 s | 2.97, **3.4, 4.6, 5.0 s** | 10.2 s |
| 503s | `total_503` | 1.1, 1.5, 1.8 s | 1.4, 1.5, 1.7 s | all lapse |
| stalls | `stall` | 1.2, 1.4, 1.6, 2.0 s | 1.1, 1.2, 1.3, 2.3 s | all lapse |
| refused connections | `refused_connections` | 1.0, 1.2, 2.1 s | | all lapse |

On 8 cores of a 32-core machine, three more runs each of `total_503`, `stall`, `mostly_503` and, without TLS,
strict `mostly_503` took 0.8 to 1.8 s.

Every member was live within 1.2 s; the rest is spent behind the backlog, which saturates the 8 cores. After 80% 503s
over TLS, requests also wait for [new connections and the emulator's locks](request-scheduler.md#the-mmap-lock). During
the faults the fleet made 150 to 300 attempts/s, where 250 are normal. A member's memory peaked at 821 MiB.

| Figure, of the worst member | Scenario | Target | Measured |
|---|---|---|---|
| kill -9 and restart on the same disk | `restarts`, four runs | 1 s | **1.6 to 1.9 s** |
| The same, all 24 at once | | 2 s | 1.2 to 1.6 s |
| Restart with an empty disk, all 24 at once | | 23 s | 22.8, 22.9, **23.1, 23.2 s** |
| SIGTERM until a standby is live, 6 at once | | 1 s | 0.89 to 0.94 s |
| kill -9 until a standby is live, 6 at once | | 23 s | 22.7, 22.97, **23.7, 23.7 s** |
| A standby with `--takeover-timeout 2s` replaces a stopped writer, without load | `successor` | 3 s | 2.3, 2.3, 2.4 s |
| `promote` of 1,500 tables from a live writer, 20 times, on a busy machine | `bench/measure_operation.py promotion` | 1 s | median 0.44 s, worst 0.63 s |

## Large namespaces

`scripts/python bench/measure_cold_load.py --duration 45 ingest restarts snapshot`, three times, on 32
idle cores, without a collector. Four writers that follow each other, and 20 readers, have 2.7 million
refs each, and then take 6,000 parts/s. A restart keeps the disk.

| Figure | Target | Measured |
|---|---|---|
| Restart until serving: idle; right after the ingest | 1 s | 0.57 to 0.68 s; **0.98 to 1.19 s** |
| All 24, until serving and loaded | 2 s, 5 s | 0.78 to 0.86 s |
| A new follower; 19 at once | 2 s | 1.38 to 1.40 s; 3.3 to 4.3 s |
| A snapshot of everything | one commit | 0.14 to 0.38 s |
| The slowest read meanwhile | 50 ms | 12, 26, **58 ms** |
| A reader's whole process: after a restart; peak in the ingest | 256 MiB for refs | 154 to 226 MiB; **421 MiB** |
| Log and checkpoint bytes per part, whole fleet | 3.5 KB | 3.1 to 3.4 KB, plus 0.9 KB of heads |

A start is bound by dependent requests, and by replaying the log after a checkpoint on one thread.

With `--ref-count 27000000 --table-count 1 --reader-count 1 listings`, eight concurrent listings of 6.75
million parts each peak at 388 MiB.

## Data path

`scripts/python bench/measure_data_path.py [SCENARIO...]` runs one member per role, and a Python client of
the HTTP API that verifies what it reads, on 8 idle cores. Several values are separate runs.

| Figure | Scenario | Target | Measured |
|---|---|---|---|
| Ingest of 60 MB parts on one core | `one-core` | 0.7 GB/s | **0.57, 0.59, 0.63**, 0.78 GB/s |
| The same, strict | | 0.6 GB/s | **0.49, 0.53, 0.55 GB/s** |
| One part of 20 GB: peak memory, speed | `huge-part` | 2 GiB | 732 MiB, 0.71 GB/s |
| One part of 10,000 files and 2 GB: peak memory, time | `many-files` | 2 GiB | 628 MiB, 2.7 s |
| Cold read of 64 KiB | `cold-range` | one GET | 1.003 GETs; p50 33 ms; p99 112, 124 ms |
| Cold scan of 2 GiB, one stream | `cold-scan` | 1 GB/s | 1.05, 1.11 GB/s |
| 64 KiB from the memory cache, p99 | `cached` | 1 ms | 0.9, **1.7 ms** |
| 64 KiB from the disk cache, p99 | `cached` | 1 ms | **1.5, 1.9 ms** |
| Scan from the disk cache on one core | `cached` | 2 GB/s | **1.95**, 2.12 GB/s |
| Duplicate bytes found: a second writer repeats half of the files | `shared-files` | 95% | 96% |
| Two writers insert each part at the same moment | `simultaneous-parts` | 95% | 100% |
| A mutation's upload beyond the changed column, for parts of 37 MB, 2 GB and 8 GB | `mutation-overhead` | 64 KiB | 2.5, 56, **219 KiB** |

Over TLS, a writer's CPU time is 45% in the kernel, 29% in SHA-256 and 4% in AES-GCM. A short read from the
disk cache loads and verifies whole blocks of 256 KiB. A mutation writes a whole manifest, of 28 KiB per GB.

Stored bytes per unique live byte, against a target of 1.1, counted after each of 18 rounds, in one run. After 12
generations, [erasure](../docs/garbage-collection.md#erasure) copies every blob that has a dead byte, and the old blobs stay for three more.
These scenarios make all their drops at once, so that gives a peak. The last column is
what [repacking](../docs/architecture.md#repacking) uploaded.

| Workload | Scenario | Lowest of 7 rounds | Later peak | At the end | Copied per live byte |
|---|---|---|---|---|---|
| Heavy-tailed parts, half of them replaced | `merges` | 1.00 | 1.00 | 1.00 | 0 |
| One column of every part rewritten | `mutations` | 1.05 | **1.29** | 1.00 | 0.25 |
| Half of the files reused by another writer, and the originals dropped | `shared-files` | 1.05 | **1.26** | 1.00 | 0.51 |
| 44 KB parts in 300 Zipf tables, merged five at a time | `small-part-merges` | 1.04 | 1.03 | 1.00 | 0.51 |
| A burst of 4,000 parts of 44 KB, of which a tenth survive | `burst-survivors` | 1.04 | **1.12** | 1.01 | 1.6 |
| 4,000 objects through the gateway, of which a fifth survive | `gateway-objects` | 1.04 | **1.29** | 1.00 | 1.8 |

## Slow clients

`scripts/python bench/measure_isolation.py KIND [--tls]`, one run each on 32 busy cores, with
`--memory-limit 256MiB`. Of 2,000 clients, half are stalled and half move 1 KiB/s. A cell is the other
requests' p99 in ms, before those clients and from 5 s after they have connected. The target is a factor of 2. No
request failed.

| Kind | 44 KB insert | 2 MB insert | 16 MiB read | Peak memory, MiB |
|---|---|---|---|---|
| `mixed` | 306, 285 | 310, 309 | 76, 47 | 156 |
| `mixed --tls` | 295, 280 | 334, 321 | 105, 115 | 220 |
| `api_reader` | 405, 334 | 477, 360 | 346, 266 | 111 |
| `api_uploader` | 390, 339 | 496, 398 | 329, 192 | 122 |
| `api_uploader --tls` | 284, 344 | 337, 373 | 92, 131 | 183 |
| `api_listing --tls` | 335, 327 | 379, 402 | 145, 104 | 241 |
| `gateway_listing` | 300, 294 | 365, 324 | 103, 95 | 160 |
| `mount_writer` | 284, 284 | 290, 310 | 55, 43 | 107 |

The reads' p99 is the slowest of 100, and varies with the machine's other load: one more run of
`api_uploader --tls`, during which that load rose, gave **238, 1,638**. While the clients connect, their
first transfers are ordinary load, behind which other requests of that kind queue.

## Garbage collection

```sh
scripts/python bench/measure_collector.py --blobs 1e8 --full-only --baseline-seconds 20
scripts/python bench/measure_collector_churn.py --readers 1 --grace 30s
```

Each ran once, with all members and the emulator on one machine. The first has 32 idle cores, and a generated
pool: manifests, heads, logs and the index are real, and other blobs have only a key and a size. Its
writers insert 100 real 44 KB parts a second. The second inserts and merges real 1 KB parts for 15 minutes,
on 8 cores, with 4 writers, **one reader** and a separate leader. Its pool grows to 980,000 parts.

| Figure | Target | Measured |
|---|---|---|
| Full round, 100 million blobs | 300 s | 263 s; 2.9 million requests |
| The leader's peak memory in it | 4 GiB | 1,132 MiB |
| Insert p99 before and during it | +10% | 229, **253 ms: +10.5%** |
| Incremental round at 9,993 parts/s: the first five; the last five | level for 15 min | 3.4 to 4.0 s; **4.8 to 7.2 s** |
| Garbage age in that run: the first five; the last five | level | 109 to 113 s; **116 to 125 s** |
| The leader's memory in that run: peak; between rounds | 1.5 GiB | 528 MiB, reached in 5 minutes; 61 to 76 MiB |

The full round spends 133 s on manifests, 57 s on the index and 56 s on the listing. Its bottleneck is
the member's thread, at about 50 us per manifest GET. The incremental rounds read no manifest, because
the log describes small parts. Their effect on insert latency was not measured, since that load
saturates the machine. Each reader's log adds to a round. With `--readers 3`, rounds took 5.2 to 10.4 s and
657 MiB for 15 minutes, but the overloaded machine had not finished the run a minute after its load. With 20
readers on 32 cores, for only 200 s, they took 11.2 to 11.8 s.

## Every load at once

`BLOBPOOL_STORE_LATENCY=s3-strict scripts/python bench/measure_combined_load.py`. The four writers follow each other,
clients offer 2,000 verified reads a second, and a full round is in progress. The store then answers 80% of requests
with 503 for 40 s. Ten seconds later, a writer is killed and restarted. The generated pool has 100 million
blobs, and each of 24 members has 2.7 million refs. This is one run on 32 cores, beside some other load.

| Figure | Target | Measured |
|---|---|---|
| Ingest in the 10 s before the storm | 2 GB/s | 2.14 GB/s |
| Lease lapses; the smallest margin | 0 | 0; 12.25 s |
| Recovery from the storm | 3 s | 0.76 s |
| Recovery from kill -9 under full load | 3 s | 1.5 s |
| Wrong answers | 0 | 0, in 8.4 GB of ranges of parts of every size |
| Manifests that the round had read, before and 10 s after the storm | none lost | 194,000; 266,000 |
| Peak memory of a member | 2 GiB | 1,555 MiB |
| From the end of the load until its last operation ended | | 2.8 s |

Clients stop retrying after 5 s, so 39,300 operations failed with a transient error, and 1,596 parts were
acknowledged. Some attempts failed in the load generator, at its limit of 20,000 open files. The emulator
[regenerates](../src/emulator/README.md#objects-without-their-bytes) the parts' bytes, which costs it 0.2 cores at 2 GB/s. The run does not wait
for the end of the round.

## ClickHouse

Embedded ClickHouse 26.7 on the [mount](../docs/clickhouse.md), and directly on the same emulator, on 32 cores,
with verified results. Run `make clickhouse` first.

`scripts/python bench/measure_clickhouse.py`: the sides take turns. A range covers three runs on a
busy machine, at `--scale` 0.4 for inserts and 0.34 for queries; any other figure is from one run.

| Figure | Target | Pool | `s3` | `s3_plain_rewritable` |
|---|---|---|---|---|
| INSERT of 44 KB, p50 / p99 ms | p50 85 | 84 / 182 | 145 / 290 | 347 / 709 |
| 2 MB | 120 | **148-157** / 303-361 | 168-175 / 365-528 | 343 / 597 |
| 39 MB, 100 columns | 320 | **485-514 / 2,179-2,695** | 532-559 / 1,995-2,232 | 742 / 1,888 |
| A reader counts an insert, p50 / p99 ms | p99 800 | 208 / 401 | no readers | 1,041 / 1,922 |
| PUTs for 39 MB | 7 | 6.3-6.5 | 208 | 210 |
| 16 clients on one table, inserts/s | 150 | **67-82** | 85-94 | 5 |
| Cold scan of 520 MB, ms | half of cached `s3` | **495-626** | 755-1,001, with a cache | |
| Cold read of one column | the same | **112-136** | 155-187, with a cache | |
| Cold read of 10,000 rows | the same | 168-**207** | 372-499, with a cache | |
| Warm scan, ms | 1.2 times a local disk's 62-72 | 59-**93** | 116-153, with a cache | |
| Start with 1,000 tables, s (GETs) | 3; half of direct | **3.2-6.0** (4,190) on an empty disk; a reader **4.3-7.8** | 16.5 (33,000) | 26 (39,000) |

| Missed figure | Bottleneck |
|---|---|
| 2 MB | The slower of two parallel PUTs, the pack and the head. |
| 39 MB | ClickHouse needs 170 ms on a local disk and writes its columns last; the slowest of four packs follows. It takes about 2 s for a few inserts on every kind of disk. |
| 16 clients | They share each commit of about 110 ms, and then need 50 ms for their next parts. |
| Cold scan | ClickHouse opens one column after another, so three round trips precede the prefetch. |
| Start | The member takes 0.7 s, and one thread then serves 150,000 FUSE calls in 2.2 s. |

[The journal](mount.md#rooflines) has each figure's bound.

`scripts/python bench/measure_mount.py SCENARIO`:

| Scenario | Result |
|---|---|
| `large_merge`: ClickHouse merges 450 parts into one of 20.1 GB, with `--memory-limit 1GiB` | The member's peak is 559 MiB. The merge took 489 s on a busy machine. |
| `ref_memory`: a start with 200,000 parts | The mount adds 1,121-1,141 bytes per part, outside the limit. |

`scripts/python bench/measure_clickhouse_fleet.py`: 4 writers and 20 readers each have all 1,000 tables.
Each second brings 33 inserts (44 KB to 40 MB, mean 1.1 MB), 0.2 mutations and 100 queries, open loop,
on Zipf tables. `--direct` runs the writers alone on cached `s3` disks, with 30 inserts a second. The
separate machines have 8 cores for a writer or the emulator and 4 for a reader; ranges cover two runs.

| Figure | One machine | 26 machines | Direct, no readers |
|---|---|---|---|
| Request bill a month | $2,781 | $2,851-2,937 | $4,748 |
| Insert p50 / p99, ms | 151 / 516 | 200 / 866-1,473 | 150 / 363 |
| Reader lag p50 / p99, ms | 213 / 403 | 288-300 / 742-749 | |
| Query p50 / p99, ms | 22 / 250 | 20-24 / 1,419-1,809 | 11 / 157 |
| Highest ingest, MB/s | 726 | 240 | 994 |
| Its request bill per TB | $1.68 | $2.31 | $3.51 |

On separate machines, the
emulator's tunnelled link limits everything: it took 340 MB/s of plain PUTs, and speeds vary between
runs. On one machine ingest used 21 cores; its limit was not isolated.

Recovery on one machine: one run with faults of 40 s, beside some other load, and three quiet runs with
`--duration 22`. Without a fault the check itself takes 0.7 to 0.9 s. Recovery needs spare cores: on a saturated
machine one run took 13 and 15 s.

| Seconds after the end of | Every writer has inserted: 40 s; 22 s | Every table on every server is current (target 5) |
|---|---|---|
| A storm of 80% 503s | 2.2; 2.0-2.6 | **5.5**; 2.9-3.9 |
| An outage | 2.6; 1.9-2.2 | 4.6; 3.0-4.0 |

On the 26 machines, with faults of 40 s, the last column was **4.9-9.9** and **8.0-12.2** s. Those runs, and that
of the highest ingest, used ClickHouse's default read method.
