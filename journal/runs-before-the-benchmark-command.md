# Runs before the benchmark command

These figures were copied by hand from several builds, up to 90ac8078. [Performance](../docs/performance.md) has the current ones.
A commit takes one head write with a witness, and two without. Builds up to 91f9ec8 always took one, and the later ones before 490955a8 always two.

Unless stated otherwise, all processes shared one virtual machine with 32 AMD EPYC cores, and the emulator had its `s3` profile. A scenario on
fewer cores was pinned with `taskset`, beside other scenarios. Several values are repetitions, in order. The host was contended during the third of those marked †.
A missed target is in bold.

## The mission's load

`measure_sql.py --emulator URL --servers ... --writers 32 --tables 1024 --rate 2000 --query-rate 50 --ttl 60`, one run
of a build before 91f9ec8, on `s3-strict` with a grace window of 5 s. A machine's tunnelled link carries about 340 MB/s, and speeds vary, so it has 32
writers and 24 emulator processes on machines of 6 cores, and 20 readers on 4. Rows expire after 1.2 merges on average, not three.

| Figure, by minute | Target | Measured |
|---|---|---|
| Inserts, over 10 minutes; uploads | 2 GB/s | 1.94 to 2.06 GB/s; 4.3 to 4.7 GB/s |
| Failed statements; wrong answers | 0; 0 | 0; 0 |
| In the last five: request bill a month | $4,000 | **$5,395 to $5,485**, 90% for PUTs |
| Active parts; bucket size; a collector round | level | 1,254 to 1,319; 269 to 293 GB; 3.1 to 3.8 s |
| A reader's member, of two sampled | level | **1.1 rising to 1.2 GiB** |
| p99 of an insert; a query; a reader's lag | | 4.7 to 5.4 s; 1.6 to 2.3 s; 2.3 to 4.3 s |

These faults followed, with no wrong answer. Times are until `/readyz` is 200.

| Fault | Target | Measured |
|---|---|---|
| 40 s of 80% 503s | no lapse; 3 s | No lapse; readers **1.6 to 37 s**, median 14 |
| 40 s cut off from the store | 3 s | Writers 0.8 s at the median; readers intermittently not ready for **55 s** |
| A writer is cut off | 3 s | **7.2 s** for its busiest table |

The readers were at about 90% of their CPU. With 100 queries a second, an older build overloaded. A rolling
restart has no figure, because emulator machines stopped answering as the bucket approached their memory.

Those readers missed the promised 30 s. That run predates [several fixes](sql-recovery.md), and has not been repeated at that size. In `measure_follower.py --intervals 2`, also before 91f9ec8, a reader on two cores has the same
rate of small parts. It is ready 2.8 and **7.5 s** after the storm, and **14 and 16 s** after it was cut off.

## Scaling

Single runs of builds before 91f9ec8, on `s3-strict` ([commands, machines and bottlenecks](scaling.md)).

| Figure | Target | Measured |
|---|---|---|
| SQL ingest of 4, 8, 16 and 32 separate two-core writers, MB/s | 90% of linear | 130 (190 on other machines), 292, 616, 1,025: 99% (**67%**) |
| Queries/s of 20 and 200 one-core readers | 90% of linear | 966, 5,121: **53%** |
| Their GETs/s for data | at most double | 15 to 27, **80 to 118** |
| Their lag p99 | 0.5 s | **0.47 to 0.60 s, 0.86 to 0.97 s** |
| A full round of 100 million blobs beside 2 GB/s through the API, including a 40 s storm | 600 s | 471 s |
| Recovery in that run: from the storm; from a writer's kill -9 | 3 s | **4.7 s; 38 s** |
| With 20 million blobs | 3 s | 2.6 s; **9.6**, 2.1, 2.2 s |

Of those 9.6 s, the killed process waited 4.5 for the saturated disk.

## Sustained inserts with merges

`measure_sql.py --columns 100 --readers 0 --clients 24 --tables 8 --ttl 15 --warm-up 18 --duration 20`, with every directory in memory. One server inserts
as fast as its merges keep up, with TTL drops, the collector and verified queries. No statement failed. The runs of 967f333a waited longer for the host's CPUs.

| Figure | Target | 967f333a | b924020 | `s3` disk |
|---|---|---|---|---|
| Inserted MB/s | 700 | **228, 342, 336** | 354, 375, 375 | 213, 228, 251 |
| Merges per row | 2.7 | 2.9, **2.2, 2.3** | 1.9, 2.2, 2.2 | 2.4, 2.1, 1.8 |
| Uploaded MB/s | | 789, 898, 900 | 779, 990, 919 | 524, 493, 498 |
| Requests per TB | $0.50 | **$0.64**, $0.48, $0.50 | $0.48, $0.47, $0.47 | $28, $26, $23 |
| The member's CPU seconds per uploaded GB | 2 | **6.1, 5.1, 4.8** | 7.0, 4.7, 4.7 | |

In single runs on other machines, a local disk took 1,143 MB/s, and with 10 columns the pool took 423 and the `s3` disk 527.
The threads of ClickHouse [wait for FUSE calls](sustained-writes.md), which take 1.1 ms under this load and 0.1 ms on an idle mount.
With `--faults`, one run at 347 MB/s lost no insert and no lease in a storm of 40 s and the writer's kill.

## 100,000 parts

`measure_scale.py PHASE`, with 1,000 tables, of which the largest has 13,000 parts, at builds shortly before 90ac8078. Most runs waited for the host's CPUs, and
those marked ‡ shared a busy machine. ClickHouse loads these parts from a local disk in 10.8 s.

| Phase | Figure | Target | Measured |
|---|---|---|---|
| `new_reader` | A small table answers, s | 3 | **5.5 to 7.4** in six runs |
| | All tables are ready, s | 12 | **23 to 35** |
| | GETs; MB downloaded, of a bucket of 364 MB | | 4,600; 360 to 387 |
| `writer_empty_disk` | Any table answers, s | 5 for a small one; 20 for all | **25, 27** |
| `failover` | The largest table; all tables are writable, s | 5; 12 | **8.1; 39** (one run, at 7cc87d46) |
| `promotion`‡, with `--parts 20000` | The pause of the largest; the smallest table; the whole command, s | 2 for each table | **3.3**; 0.6; 72 |
| `retention`‡ | Parts loaded; seconds not ready | 10,000; 0 | 2,511; 0 |
| `add_column` | Lag; not ready, s | 2; 0 | **3.5, 2.8**; 0 |
| `backfill` | Lag of an `INSERT` into 100 partitions, s | 1 | 0.43, 0.27 |
| 10,000 tables of one part‡ | An idle writer's cores: member; ClickHouse | 0.3 together | **0.19; 0.27** |

A load makes [31 FUSE calls for each part](part-loads.md), which share the connection's one queue. A writer answers nothing
until [all its tables are loaded](table-states.md), and `ADD COLUMN` loads every part of its table again.

## One server

`measure_clickhouse.py`. These figures are on 8 cores, at 91f9ec8 or earlier:

| Figure | Scenario, scale | Target | Pool | `s3` disk | Local |
|---|---|---|---|---|---|
| INSERT of 39 MB†, p50 ms | `insert_39mb`, 0.25 | 320 | **601, 527, 787** | 473, 432, 512 (no cache) | |
| INSERT into 30 partitions, p50 ms | `partitioned_inserts`, 0.5 | 350 | 330, **373**, 303 | 488, 753, 487 | 49, 51, 43 |
| Point queries/s, disk cache | `cached_queries`, 1 | 0.9 of local | **163**, 183, 214 | 165, 180, 211 | 184, 200, 233 |
| Cached scan, ms | | | 125, 136, 117 | 165, 162, 161 | 114, 110, 106 |

The large insert writes its columns after 200 ms or more, and then waits for its 7 PUTs and a commit. The `s3` disk sends about 208.

## A ClickHouse fleet

In `measure_clickhouse_fleet.py`, 4 writers and 20 readers each have all 1,000
tables. Each second brings 33 inserts, 0.2 mutations and 100 queries, open loop. With `--phase storm --phase outage --phase lost_writer`:

| Phase | Seconds until | Target | 01f4da9 | 91f9ec8 |
|---|---|---|---|---|
| `storm` | Every table is current, after 40 s of 80% 503s | 3 | 2.6, 2.7, **3.05** | 1.2, **failed**, **3.8** |
| `outage` | The same, after 40 s of only 503s | | 1.9, 2.0, 2.2 | 1.7, not run, 1.7 |
| `lost_writer` | An INSERT through HAProxy succeeds: the busiest tables | 3 | **4.4, 3.6, 4.6** | 2.98, not run, **3.2** |
| | All 250 | 5 | **9.2, 9.1, 9.5** | **8.7**, not run, **7.6** |

After each completed run, every server had at least the acknowledged row count in every table, and read its first insert correctly. No verified query had a wrong answer.
These phases do not report the background load's failed statements. The second run of 91f9ec8 ended when an INSERT after the storm got `TABLE_IS_PERMANENTLY_READ_ONLY`.
On a contended host, `lost_writer` failed in two of three runs of 048f833, and in one of 91f9ec8; the cause is not isolated.
At 3d856d0 its slowest run took **10.1 s**.

The next figures are of 91f9ec8 or earlier. The last three phases use `s3-strict` and TLS.

| Phase | Figure | Target | Measured |
|---|---|---|---|
| `steady`, five windows | Request bill a month | $1,400 | $1,323–**$1,461** |
| | Query p50 / p99 | 11 / 80 ms | **16–25 / 81–157 ms** |
| | Insert p50 / p99 | p99 300 ms | 161–173 / **492–514 ms, once 923** |
| | Reader lag p50 / p99, once | | 238 / 385 ms |
| `new_reader` | Until warm | 30 s | 14, 20 s |
| `promote` | Failed queries | 0 | 0 |
| | The busiest table's longest interval between inserts; the whole command | 1 s for each table | **1.6 s; 6.5 s** |
| `lost_reader` | Query p99 through HAProxy, before and after | at most double | 88/**271**, 213/132, 128/122, 263/428 ms; none failed |
| `storm` | After 40 s of 80% 503s, every table is current | 3 s | 2.5 s |
| `rolling_restart` | Failed statements, while 24 members restart in 58 s | 0 | 0; query p99 1.1 s |
| `rolling_kill` | The same with kill -9, in 44 s | 0 | 0; query p99 0.9 s |

The bill is 94% PUTs, 96 a second. A [failover](failover.md#the-promotion-of-250-tables) took 2.3 s in those builds to detect and fence the writer.
Then, as in a promotion, each table's statements contend for ClickHouse's database locks. The [insert p99](fleet-latencies.md) is a typical
40 MB insert. The slow queries read the busiest tables; neither CPU nor disk is saturated.

## The catalog

`scripts/python bench/measure_catalog.py`, on the emulator's `s3` profile and four shared cores; one run each.
[The journal](clickhouse-claims.md#measurements) has the latencies.

| Scenario | Result |
|---|---|
| Four writers create 5,000 tables | 1,151 PUTs of the catalog; 4,109 through ClickHouse (`--clickhouse`) |
| The catalog with 10,000 names | 78 KB |
| A failover of 30 or of 1,255 tables | 25 round trips, of which two are PUTs of the catalog |
| An idle member | No request for the catalog |

## Reads from peers

`measure_cache_group.py SCENARIO --cache-group default`, with 20 readers on 8 cores, or 16 for `query`, at 91f9ec8 or earlier.

| Scenario | Figure | Target | Measured |
|---|---|---|---|
| `query`† | Download when every ClickHouse reads the same 90 MB of columns | 1.2 times one reader's | 98, **123**, 95 MB |
| `cold-scan` | When every API client reads the same 94 MB | the same | 94 MB |
| `point-queries` | SQL p99: no fault; a peer dies; a peer stalls | | 42; 47; 141 ms |
| `killed-peer` | p99 of 500 API reads/s | | 38 ms |
| `new-reader` | From a start with an empty disk until 94 MB are read | | 2.0 s |

## The mount

This section's figures are of 91f9ec8 or earlier.

`measure_mount.py SCENARIO`. In `throughput`†, 32 threads write parts of 60 MiB, and read half of them back.
`ref_memory` has 2.7 million refs, on 8 cores.

| Figure | Target | Measured |
|---|---|---|
| Writes, GB/s | 3 | **1.45, 1.41, 1.22** |
| The member's CPU seconds per written GB, with the reads | 1.0 | **3.3, 3.7, 3.9** |
| Start with those refs | 2 s | 1.0 s |
| Peak memory after the start; after listing every table, in 46 s | the limit, 2 GiB | 196; 682 MiB |

SHA-256, the kernel's copy and the socket alone take [2.1 s per GB](merge-data-path.md). The write rate's bottleneck is not isolated.

`measure_mount_resume.py --duration 4`†, on 8 cores, restarts a member under an idle ClickHouse. No statement failed.

| Figure | Target | 16 tables | With 100,000 more parts |
|---|---|---|---|
| Seconds from kill -9 until an INSERT succeeds: medians of 5; worst | 1; 2 with those parts | 0.64, 0.62, 0.62; 0.67 | 1.30, 1.14, 1.56; 1.69 |
| From SIGTERM | the same | 0.94, 0.93, **1.02; 1.19** | 1.53, 1.48, 1.72; **2.01** |
| The journal's share of the member's CPU, small inserts | 5% | **7.6, 7.9, 6.9%** | **6.6, 7.0, 7.4%** |

SIGTERM adds a last commit and the lease's release to a start's [nine round trips](mount-resume.md).
With bulk inserts the journal takes at most 1.5%. It reached 36 MiB.
