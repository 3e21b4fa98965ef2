# Benchmark runs of release 0.1.0

These are the runs up to commit 25f985d. [Performance](../docs/performance.md) has the current figures.
Commit 8e879576 has the scripts that [have since been removed](benchmark-command.md#removed-scripts).

Every figure is measured on real processes against the [emulator](../docs/emulator.md#latency-profiles)
with its `s3` profile, over HTTP without TLS, on virtual machines with AMD EPYC processors. Nothing has
been measured on Amazon S3. TLS to the store adds roughly 0.35 CPU-seconds per GB written and 0.9 per GB
read. Dollars are request prices for a month of 30 days. Each section gives its command and its
cores, and marks a missed target in bold. Run `make build test-tools` first.

| Section | Measures |
|---|---|
| [The fleet](#the-fleet) | Ingest, request bill, acknowledgement latency, replica lag, 240 members, separate machines |
| [Storms and recovery](#storms-and-recovery) | Throttling, outages, restarts, bursts |
| [Cold load](#cold-load) | A namespace of 2.7 million refs |
| [Data path](#data-path) | Speed per core, reads, deduplication, stored bytes |
| [Garbage collection](#garbage-collection) | Rounds and deletes, up to 100 million blobs |
| [ClickHouse](#clickhouse) | Inserts through the gateway, against a plain S3 disk |

## The fleet

`scripts/python bench/measure_fleet.py SCENARIO --duration SECONDS` ([scenarios](../docs/bench.md#measuring-a-fleet)).
4 writers, 20 readers, the emulator and the load generator share an otherwise idle 32-core machine.
The collector runs with a grace window of 10 s. Latencies are p50 / p99. No run had a wrong answer,
a failed operation or a lease lapse. A range covers three runs; any other figure is from one.
Rows marked *second host* are from another such machine, whose host was busier.

| Figure | Scenario, seconds | Target | Measured |
|---|---|---|---|
| Sustained ingest | `ingest`, 300 | 2 GB/s | 2.01 GB/s, all that was offered, on 3.0 writer cores and at most 732 MiB each |
| The fleet's request bill, with 100 reads/s | the same run | $3,200 a month | $3,097 |
| Acknowledgement, 44 KB | the same run | 110 / 250 ms | 97 / 241 ms |
| | `ingest`, 30 | | p99 236 to **253** ms; second host **268 to 284 ms** |
| | `small`, 45 | | 90 / 210 ms |
| Acknowledgement, 60 MB | the same `ingest` run | p99 600 ms | 405 / **600.5 ms** |
| | `ingest`, 30 | | p99 567 to 586 ms; second host **629 to 644 ms** |
| | `mixed`, 45 (15 such parts) | | 375 / 513 ms |
| Replica lag | the same `ingest` run | p99 50 ms | 1.0 / 12 ms |
| The replica's own ref is durable | the same run | 2 s | 0.60 / 1.11 s |
| Ingest ceiling | `ceiling`, 12 | 4 GB/s | 4.5 to 4.8 GB/s; the [baseline](baseline.md) has 2.6 to 3.6 |
| | the same with `--memory-limit 4GiB --rate 140` | | 5.5 GB/s |
| Data PUTs per small part | `small`, 45 | 1 | 0.98 |
| | `burst --rate 3000`, 20 | 0.2 | 0.05, at 251 / 473 ms |
| Small parts per second | `many-small`, 8 | 10,000 | **9,420 to 9,880: missed**; p99 0.9 to 1.0 s |
| | `many-small`, 20, with a collector round | | 9,240; 837 / 2,314 ms, and lag p99 99 ms |
| | the same, second host | | **7,090 to 8,570**; p99 3.8 to 6.9 s |
| | `burst`, 8: half of the parts on one writer | | 7,600 to 8,300 |

![Five minutes of ingest, and its latencies beside those of s5cmd](ingest.png)

- **The bill** is 154 data PUTs/s ($1,990), 73 other PUTs/s, mostly of heads ($940), and GETs and
  LISTs ($160). With one PUT per file and no metadata (`s5cmd-ingest`, 30 s), the same load costs
  $31,800, because its parts average 74 files. A 44 KB part then takes 167 / 320 ms (`s5cmd-small`).
  The plot's s5cmd tails are from one run, and probably include a stall of the machine.
- **A 60 MB part** waits for the slowest of five PUTs and then a head write. With the profile's
  latencies, a model of that alone gives a p99 of about 555 ms.
- **The ceiling** is upload memory: each writer holds 576 MiB for the 0.5 s that a large pack's PUT
  takes. Twice the memory gives only a fifth more here, where one machine runs every process.
- **Small parts** are limited by each writer's one member thread, to 2,400 to 3,000 a second. A third
  of its time is in glibc's `malloc`. A build with gperftools' tcmalloc linked in keeps up with
  10,000 a second on the second host too, at a p99 of 0.7 to 0.8 s, and reaches 12,000 to 12,900. That
  is not the default, because the collector then takes 30 to 70% more memory and recovery may be slower
  ([comparison](allocator.md)). Run a writer that needs this rate with `--no-gc` and
  `LD_PRELOAD=libtcmalloc_minimal.so`, with which the fleet reached 13,900 a second for 8 s.
- In `ingest` the emulator checks every blob's checksum, but only small parts are read back.
  `ingest-unsampled` reads back every size, with no wrong byte. It reaches 1.3 GB/s, while the
  emulator's memory grows by as much each second.

### 240 members

`mixed` and `240-members`, 45 s each. The target is at most twice the lag and the requests.

| Members | Replica lag | Requests/s per writer | per reader | Acknowledgement, 44 KB |
|---|---|---|---|---|
| 24 | 0.7 / 2.1 ms | 34 | 8.1 | 88 / 216 ms |
| 240 | 0.8 / 2.4 ms | 47 | 2.2 | 109 / 251 ms |

The same 100 reads/s are spread over more readers. Lag counts from the acknowledgement, which is
itself 21 ms later with 236 followers to answer.

### Interfaces

`cpp-44kb`, `http-60mb` and so on: one writer, 8 parts/s for 60 s, on 5 cores.

| Part | C++ API | HTTP API | `blobpool insert` |
|---|---|---|---|
| 44 KB | 89 / 227 ms | 89 / 198 ms | 134 / 269 ms |
| 60 MB | 376 / 560 ms | 404 / 609 ms | 459 / 687 ms |

The CLI's times include starting a process that loads 130 shared libraries, and reading the files.

One file of 1 GB on a store without latency (`bench/measure_operation.py`, 9 cores of a busy machine):
`blobpool insert` writes 0.55 GB/s and `curl -T` 0.71; `blobpool cat` reads 0.68 GB/s and `curl` 1.25.

### Separate machines

26 virtual machines: the emulator, the generator and each writer on 8 cores, and each reader on one.
Their network is tunnelled. Plain TCP got 51 MB/s on one connection, 98 MB/s between two machines
and 286 MB/s into the emulator's, and speeds vary between runs. So the network limits every byte rate
here, and 2 GB/s could not be tested. No run had a wrong answer or a lapse.

| Load | Acknowledged | 44 KB | 60 MB | Replica lag | Durable |
|---|---|---|---|---|---|
| `mixed`, two runs on a new pool | all | 105 / 233, 113 / 270 ms | 1.2 / 1.8, 1.4 / 1.9 s | 3.0 / 7.6, 3.6 / 9.2 ms | p99 1.1 s |
| `mixed`, after the overloads below | all | 122 / 1,597 ms | 1.3 / 3.1 s | 5.5 / 21 ms | p99 1.1 s |
| `ingest` for 15 s, six times the network's capacity | all, in 91 s: 330 MB/s | 310 / 3,567 ms | 30 / 43 s | 3.8 / 67 ms | p99 1.1 s |
| `small` at 4,000 parts/s | 4,010/s | 293 / 561 ms | | 4.7 / 44 ms | p99 1.8 s |
| `small` at 6,000 parts/s | 5,480/s: 241 MB/s | 2.1 / 5.1 s | | 29 / 456 ms | p99 2.4 s |

## Storms and recovery

`scripts/python bench/measure_recovery.py [SCENARIO]...` starts 4 writers and 20 readers with 1,500 tables
each, with default settings, on the `s3` profile. The load is `blobpool bench mixed`: 33 parts/s (68 MB/s),
merges and 100 reads/s, which make 265 requests/s to the store. Clients retry until they succeed, so 40 s
of outage leave a backlog of 4,000 reads and 2.7 GB of inserts.

*Recovery* is the time from the end of the fault until the worst member is live with every table, has
then acknowledged an insert, and has then served a file that it had not cached. Unless a table says
otherwise, each scenario ran three times, on an AMD EPYC virtual machine with 8 cores for the members, the
emulator and the clients together. The emulator has 256 threads and skips MD5, because with
its default of 2 threads it is the bottleneck of a recovery. No run gave a wrong answer or a permanent error.

![Requests, lease margin and live members through four storms](storm.png)

`bench/plot_storm.py` draws this from the directories that `--keep-directory` leaves.

### A degraded store

Target: no lease lapses, and memory within 2 GiB. No lease lapsed.

| 40 s of | Scenario | Smallest lease margin, of 18 s | Attempts/s | Peak memory | Recovery |
|---|---|---|---|---|---|
| 150 requests/s for all | `rate_limit` | 15.4 s | 285 to 305 | 324 MiB | 1.0, 1.2, 1.4 s |
| 80% 503s | `mostly_503` | 10.4 s | 235 to 241 | 761 MiB | 2.7, 2.7, 3.6 s |
| 20 MB/s for all | `bandwidth_limit` | 8.8 s | 273 to 282 | 717 MiB | 0.6, 0.8, 1.0 s |

### An outage

Target: recovery within 3 s, and under 530 attempts/s, which is twice the normal rate. In the scenarios
`*_with_restarts`, eight members are killed and started again during the outage, four with empty disks.

| 40 s of | Scenario | Runs | Recovery: best, median, worst | Runs over 3 s | Attempts/s at most: mean, worst second |
|---|---|---|---|---|---|
| 503s | `total_503` | 10 | 1.0, 1.3, 1.8 s | 0 | 187, 425 |
| | with restarts | 9 | 1.1, 1.4, 1.9 s | 0 | 181, 406 |
| stalls | `stall` | 12 | 1.0, 1.4, **5.9 s** | **3** | 149, 319 |
| | with restarts | 9 | 1.5, 2.2, **3.9 s** | **3** | 145, 319 |
| refused connections | `refused_connections` | 6 | 0.9, 1.2, 1.9 s | 0 | 225, 435 |
| | with restarts | 9 | 1.2, 1.5, 2.5 s | 0 | 222, 460 |

- The worst member is live after 0.8 s in a typical run, and after 3.5 s in the worst.
- Six runs of 55 missed the target. The backlog saturates the 8 cores in every run; in a profile of a
  recovery, 40% of the time was the kernel providing new pages. Without that, a recovery is up to 250 ms
  until the next attempt, and seven dependent requests.
- The attempt rates are those during the outage. After it, the backlog is served at up to 3,600 requests/s
  for 2 to 4 s, which **misses** the target of twice the normal rate. That rate grows only with successes;
  at 530 requests/s the backlog would take about 20 s.

### Storms at 2 GB/s

The scenarios `*_at_full_load` use `blobpool bench ingest`. The emulator verifies every blob and keeps only
its last 2 MiB, so only small parts are read back. Clients give up 5 s after an operation's first failure.
The first figure of a pair is one run on 16 cores, at 1.6 to 2.1 GB/s before the storm, at commit `ece7e28`.
The second is one run on 9 saturated cores, at 1.4 to 2.0 GB/s. The normal rate is 250 to 320 attempts/s.

| 40 s of | Lapses | Smallest lease margin | Attempts/s | Peak memory | Recovery |
|---|---|---|---|---|---|
| 150 requests/s for all (16 cores only) | 0 | 16.3 s | 271 | 763 MiB | 0.7 s |
| 80% 503s | 0, 0 | 10.4, 12.9 s | 246, 235 | 787, 1,079 MiB | 0.8, 1.6 s |
| 20 MB/s for all | 0, 0 | 15.9, 15.6 s | 147, 156 | 778, 1,040 MiB | 0.4, 1.2 s |
| 503s | all | | 183, 180 | 632, 888 MiB | 0.7, 1.1 s |
| stalls | all | | 147, 146 | 624, 790 MiB | 1.2, 1.2 s |
| refused connections (9 cores only) | all | | 217 | 859 MiB | 0.8 s |

### Restarts and leases

| Figure, of the worst member | Scenario | Target | Measured |
|---|---|---|---|
| kill -9 and restart on the same disk | `restarts` | 2 s | 0.69, 0.73, 0.79 s |
| the same, all 24 at once | | 2 s | 0.85, 0.90, 0.96 s |
| restart with an empty disk, all 24 at once | | 23 s | 20.8, 20.9, 21.3 s |
| kill -9 until a standby is live, 6 at once | | 23 s | 20.0, 20.2, 20.9 s |
| SIGTERM until a standby is live, 6 at once | | 1 s | 0.59, 0.64, 0.79 s |
| the same on an idle pool of 3 members, 60 times | `bench/measure_operation.py handover` | 1 s | median 0.33 s, worst 0.48 s; an insert within 0.60 s |
| parts shown by any member, of a head write applied after its lease | `held_head_write` | 0 | 0 of 15, in each run |
| longest gap between renewals, with 256 clients that abandon large reads, 128 connections and 256 MiB | `renewals_under_overload` | 3 s and one PUT | 3.07, 3.10, 3.19 s; peak memory 242 MiB |
| `/readyz`, while eight uploads of 1 GB share two network threads | `bench/measure_operation.py probes` | | median 1 ms, worst 10 ms |

### Bursts

20 s at 3,000 parts/s of 44 KB, a third on one table: 1.4 million relinks. Except in the first row, half of the
replies to conditional writes are lost. Targets: under 0.1% of proofs unproven, convergence within 5 s, and at
most 1.5 times the requests and log lines of the clean run. In every run no proof was unproven, and no member
logged a line.

One run each on 16 cores, at commit `ece7e28`:

| Scenario | Last acknowledgement after the end | Convergence after that | Insert p99: hot table, others | Requests |
|---|---|---|---|---|
| `burst` | 0.4 s | 0.01 s | 731, 650 ms | 10,107 |
| `burst_with_lost_replies` | 0.5 s | 0.01 s | 722, 681 ms | 1.02 times |
| `burst_with_failed_proofs`: half of the peer calls fail | 0.5 s | 0.30 s | 722, 675 ms | 1.42 times |
| `burst_with_stopped_source`: the hot table's writer is stopped for the last 10 s | 6.6 s | 0.02 s | 11.6, 11.1 s | 1.04 times |

Four runs each on 8 cores, which do not sustain this rate:

| Scenario | Last acknowledgement after the end | Convergence after that | Insert p50: hot table, others | Requests, mean |
|---|---|---|---|---|
| `burst` | 1.5 to 9.3 s | 0.18 s at most | 0.9 to 6.2 s, 0.5 to 0.9 s | 8,456 |
| `burst_with_lost_replies` | 1.3 to 9.6 s | 0.16 s | 1.0 to 8.1 s, 0.5 to 1.3 s | 1.01 times |
| `burst_with_failed_proofs` | 2.2 to 9.3 s | 0.24 s | 1.1 to 8.0 s, 0.5 to 1.3 s | 1.20 times |
| `burst_with_stopped_source` | 8.7 to 14.7 s | 0.03 s | 9.1 to 15.0 s, 0.4 to 0.7 s | 1.13 times |

The hot table's writer takes 1,500 parts/s. When it falls behind, its other tables wait as long as the hot one.

## Cold load

`scripts/python bench/measure_cold_load.py`, on 9 cores. A reader with 2.7 million refs in 1,500
tables starts with an empty disk, three times, without a collector in its process.

| Figure | Target | Measured |
|---|---|---|
| Start to live | 10 s | 5.7, 6.1, 6.2 s |
| Requests | 1,000 | 96 to 97 |
| Resident memory per ref | 300 B | 209 to 220 B; the peak is 967 MiB |
| A new member relinks all of them from 4 sources | | 36 s, 390 requests, a peak of 1.6 GiB |

One thread inserts the refs into the table, and that is the bottleneck.

## Data path

`scripts/python bench/measure_data_path.py [SCENARIO...]` runs one member per role, the emulator with the
`s3` profile, and a Python client of the HTTP API that verifies what it reads. Speeds are from an idle
AMD EPYC virtual machine with 32 cores; in the per-core rows the member has one of them. Several values
are separate runs.

| Figure | Scenario | Target | Measured |
|---|---|---|---|
| Ingest of 60 MB parts on one core | `one-core` | 0.7 GB/s | 0.87, 0.88, 0.91 GB/s |
| One part of 20 GB: peak memory, speed | `huge-part` | 2 GiB | 749 MiB, 0.81 GB/s |
| One part of 10,000 files and 2 GB: peak memory, time | `many-files` | 2 GiB | 620 MiB, 2.8 s |
| Cold read of 64 KiB | `cold-range` | one GET | 1.003 GETs; p50 32 ms, p99 123 ms |
| Cold scan of 2 GiB, one stream | `cold-scan` | 1 GB/s | 1.08, 1.09, 1.09 GB/s |
| 64 KiB from the memory cache, p99 | `cached` | 1 ms | 0.59 to 0.69 ms in six runs |
| 64 KiB from the disk cache, p99 | `cached` | 1 ms | **missed**: 1.11 to 1.31 ms in six runs; p50 0.67 ms |
| Scan from the disk cache on one core | `cached` | 2 GB/s | **borderline**: 1.85 to 2.02 GB/s in six runs, median 2.00 |

On a busier host, three runs gave 0.70 to 0.80 GB/s of ingest on one core, a disk cache p99 of
**1.2 to 1.7 ms**, and a scan of **1.57 to 1.75 GB/s**.

A core hashes 1.57 GB/s with OpenSSL's SHA-256, so the writer hashes two chunks at once; most of the
remaining time is the kernel's, receiving and sending. A cached scan spends 85% of its time in the
kernel, which copies each byte twice. A short read from the disk cache loads and verifies one or two
whole blocks of 256 KiB. The latencies include the client, and the cached files were in the page cache.

| Figure | Scenario | Target | Measured |
|---|---|---|---|
| Duplicate bytes found: a second writer repeats half of the files | `shared-files` | 95% | 97.8% to 100% in four runs |
| The same: two writers insert each part at the same moment | `simultaneous-parts` | 95% | 99.8%, 100% |
| A mutation's upload beyond the changed column, for parts of 37 MB, 326 MB and 2 GB | `mutation-overhead` | 64 KiB | 2.5, 21 and 57 KiB |
| The same for 8 GB | | 64 KiB | **missed**: 221 KiB |

A mutation writes a whole manifest, of 28 KiB per GB, so it exceeds the target above 2.2 GB.

Stored bytes after collection, per unique live byte, against a target of 1.1. The last column is what
[repacking](../docs/architecture.md#repacking) uploaded to get there. Ranges cover two to four runs. With the grace
window of 2 s, repacking can begin before the drops end. These runs shared 14 busy cores.

| Workload | Scenario | Stored | Copied per live byte |
|---|---|---|---|
| Heavy-tailed parts, half of them replaced | `merges` | 1.00 | 0 |
| One column of every part rewritten | `mutations` | 1.03 | 0 |
| Half of the files reused by another writer, and the originals dropped | `shared-files` | 1.05 | 0.11 to 0.12 |
| 44 KB parts in 300 Zipf tables, merged five at a time | `small-part-merges` | 1.03 to 1.05 | 0.38 to 0.71 |
| A burst of 4,000 parts of 44 KB, of which a tenth survive; one follower | `burst-survivors` | 1.03 to 1.06 | 1.8 to 2.2 |
| 4,000 objects through the gateway, of which a fifth survive | `gateway-objects` | 1.05 | 0.89 to 1.24 |

## Garbage collection

All figures are **from the compact pool**: manifests, heads, logs and the index are real objects, and
the other blobs have only a key and a size. The pool has 37 blobs per part and 24 namespaces, 21 of
which have a ref to every part. The profile is `s3`. Meanwhile the writers insert 100 real 44 KB parts
a second, one of them is the leader, 33 synthetic parts a second are merged, and 20 readers follow.

```sh
scripts/python bench/measure_collector.py --blobs 1e7   # --kill-leader, --fsck, --idle-rounds N
```

The emulator and all members shared one AMD EPYC virtual machine, with the readers at a low CPU
priority (except at 1 million). Up to 30 million blobs it had 8 otherwise idle cores. The pool of 100
million needs 60 GB. One run had 32 idle cores, and one had 9 cores of a busy machine whose hypervisor
withheld 13 to 16% of their time.

| Figure | Target at 100 million | 1 million (3 runs) | 10 million (5 runs) | 30 million | 100 million, idle | 100 million, busy |
|---|---|---|---|---|---|---|
| Full round | 15 min | 8.7 to 9.4 s | 76 to 81 s | 231 s | 11 min 12 s | **15 min 37 s** |
| Its requests | | 32,000 | 296,000 | 865,000 | 2.9 million | 2.9 million ($1.78) |
| The leader's peak memory | 4 GiB | 325 MiB | 593 MiB | 863 MiB | 916 MiB | 1,154 MiB |
| Its memory before and after | | 39, 80 MiB | 46, 115 MiB | 43, 99 MiB | 47, 194 MiB | 48, 200 MiB |
| Incremental round over 5 minutes of churn | 30 s; 1.5 times that at 1 million | 10.3 to 12.5 s | 13.9 to 19.2 s | 16.2 to 19.2 s | 14.9 to 15.9 s (1.3 times, on more cores) | 17.1 to 23.3 s (**1.8 times**) |
| Its requests | 1.5 times | 22,200 to 23,400 | 23,800 to 25,400 | 24,800 to 25,400 | 25,900 to 26,600 (1.15 times) | 26,300 to 26,900 |
| Deletes beside churn and rounds | 10,000 keys/s | | 14,700 to 15,200 | 12,900 | 14,300 | 13,900 |
| Insert p99 without the collector | | 274 to 289 ms | 265 to 291 ms | 298 ms | 281 ms | 364 ms |
| during the full round | within 10% | 274 to 311 ms | 291 to 311 ms | 300 ms | 293 ms | **408 ms** |
| during incremental rounds | within 10% | 298 to 305 ms | 294 to 310 ms | 314 ms | **337 ms** | **1,042 ms** |
| Lease lapses | 0 | | 0 | 0 | not recorded | 0 |
| Growth of a writer that loads the filters, per blob | 2 bytes | | 1.8 to **3.6** | **2.6** | not recorded | 1.92 |

Bold figures miss their targets. The plot is of the busy machine's run.

![The leader's memory and the backlog through a full round of 100 million blobs, and the rounds after it](collector.png)

`bench/plot_collector.py` draws this from the file that `--timeline` writes.

| Figure | Target | Measured |
|---|---|---|
| Full round at 100 million, with the leader killed after half of the manifests | resumed | Resumed: 2.81 million GETs for 2.71 million manifests. 15 min 45 s in all, at 20% steal time and with 5 readers running; 1,060 MiB at most; no lease lapsed. |
| A backlog of 5 million keys, under churn | drains | 359 s in the pool of 100 million, and 348 s in that of 10 million. The default limit is 15,000 keys/s. |
| Garbage age, with the default grace window of 300 s | 4 windows | 3.2 to 3.4 windows (964 to 1,016 s), and 3.9 while the machine was out of memory; 1 million blobs, on shared cores |
| A round of an idle pool with 24 members | a few requests | 25 to 31: one GET per head, and `pool/state`. Every tenth round also lists; such a round takes 44 to 48 at 1 million blobs. |
| `fsck`, 10 million blobs | | 71 to 75 s, 650 MiB |

- **The full round** waits for manifests: 256 GETs in flight make 8,000 a second, so 340 s at 100
  million; the busy machine took 562 s. The listing, at 550,000 keys/s, and the index merge are bound by CPU time. The leader uses
  two cores. Garbage is not freed during a round, so a daily full round adds its duration to the age.
- **The incremental rounds** ran with a grace window of 30 s and nine times the merge rate, so they
  occupied half of the time instead of a twentieth. The 2% of drops that hit old parts make the only
  cost that grows: up to 200 index shards of each table. At 100 million, the round after the full one
  took 35 s for its 16 minutes of changes, and the one that listed that generation 47 s.
- **Insert latency** suffers when the rig has no spare core. With the readers at normal priority, the p99
  during a full round rose by 7 to 17% at 10 million and by 25% at 30 million. In incremental rounds,
  beside the checkpoints of 20 readers, it reached 1.1 s, and a round 37 s. That is the
  probable cause at 100 million too, where one emulator takes those checkpoints; it was not isolated.
- **The filters** take 15 bits per index entry. A dropped chunk keeps two entries until their runs merge,
  which adds 7% at 10 million. The figure is a difference of resident sets, so it also includes other
  growth: up to 15 MiB at 10 million.

On paper, for 1 billion blobs:

| | Estimate | Basis |
|---|---|---|
| Full round | 2.4 hours, 29 million requests, $19 | 7.7 s per million blobs, and a second pass of the sorts |
| The leader's memory | 1 GiB, plus the logs that four namespaces have after their checkpoints | A merge holds 128 runs at most. |
| Incremental round | 25 s, 27,000 requests | The same churn; a root of 10 MB; 130 pages of `index/`, listed meanwhile |
| Filters | 1.9 GB on each writer | 15 bits per entry |

## ClickHouse

ClickHouse 26.7 inserts in turn directly into the emulator (`s3` profile) and through a gateway, with
merges stopped and every row verified. All processes share one AMD EPYC virtual machine of 8 cores.
A range covers three runs of 300 compact or 100 wide inserts; the other rows are one run. The 44 KB
and 2 MB runs shared their machine with one other of these benchmarks.

```sh
make clickhouse
scripts/python bench/measure_clickhouse.py    # --disk, --shape, --upload-threads 500
scripts/python bench/measure_clickhouse_lag.py
```

| Disk, part | Direct: PUTs | Gateway: mean PUTs (most) | Direct: p50 / p99 ms | Gateway: p50 / p99 ms |
|---|---|---|---|---|
| `s3`, compact, 44 KB | 10 | **2.0-2.2** (5) | 148-157 / 303-330 | **92-100 / 245-260** |
| `s3`, compact, 2 MB | 10 | 4.5 (6) | 163 / 311 | 230 / 367 |
| `s3`, 100 columns, 39 MB | 208 | **19.0-19.6** (25) | 549-582 / 873-1,048 | 819-926 / 1,266-1,407 |
| the same, 500 upload threads | 208 | **13.8-13.9** (18) | 466-524 / 851-925 | 577-674 / 927-1,083 |
| `s3_plain_rewritable`, compact, 44 KB | 12 | 6.1 (8) | 336 / 552 | 277 / 438 |
| `s3_plain_rewritable`, 100 columns, 500 upload threads | 210 | 18.0 (22) | 809 / 1,082 | 866 / 1,246 |

| Target | Result |
|---|---|
| At most 3 PUTs for a compact insert | Met on average for 44 KB on the `s3` disk. Missed for 2 MB, and on `s3_plain_rewritable`, which writes in three dependent steps. |
| At most 25 PUTs for 100 columns | Met |
| Insert p99 no worse than direct | Met for 44 KB: 16 to 22% lower. **Missed** for larger parts: 18% higher for 2 MB; for 100 columns 34 to 46% higher, or 9 to 17% with 500 upload threads. |

A head carries at most 256 KiB. A larger part takes two dependent PUTs, its packs and then the head,
where ClickHouse alone takes one, and it takes them in each wave of ClickHouse's 100 upload threads.

| Time from an acknowledgement until a read-only ClickHouse counts the rows (100 inserts, three runs) | p50 ms | p99 ms |
|---|---|---|
| Directly on the bucket | 959-981 | 1,628-2,071 |
| Through a follower's gateway | 557-636 | 1,201-1,269 |

Through the gateway, the lag is that of ClickHouse's refresh interval of 1 s.

## ceph/s3-tests

`s3tests/functional/test_s3.py` of [ceph/s3-tests](https://github.com/ceph/s3-tests) at `8f0ae7b` has
835 cases. By their names, 602 are about features outside the subset: encryption (139), ACLs, policies
and ownership (130), bucket logging (112), form uploads and CORS (56), lifecycle (51), versioning (48),
Object Lock (39), tagging (12), object attributes (10) and Ceph's extensions (5).

The other 233 were run on release 0.1.0, which lacked checksums of whole multipart objects, tags and
`partNumber`:

| Result | Emulator | Gateway |
|---|---|---|
| Pass | 205 | 196 |
| Skipped by the suite | 1 | 1 |
| Expect what Amazon S3 refuses: `If-Match: *` or `If-None-Match: ETAG` on a write, a delete by size or time, or success of a conditional delete of an absent key | 12 | 12 |
| Need the checksum of a whole multipart object | 7 | 7 |
| Use an ACL on the way | 3 | 3 |
| Marked as failing on Ceph too: `object_read_unreadable`, `object_set_get_unicode_metadata` | 2 | 2 |
| Expect a request id, an unencoded `Prefix` in a URL-encoded listing, or a Complete that names one part twice | 3 | 3 |
| Expect an unknown bucket to be an error | | 5 |
| Expect the write that finishes last to win | | 3 |
| Expect a bucket's creation time | | 1 |

Of the 27 cases of `test_headers.py` without Signature Version 2, both pass 18. Two of the others use
ACLs, and seven are marked as failing on Ceph too.

To repeat a run, put the server's address and key into a copy of the suite's `s3tests.conf.SAMPLE`,
with the same key for every user, and run `S3TEST_CONF=FILE pytest s3tests/functional/test_s3.py`.
