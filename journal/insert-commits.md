# The commits of ClickHouse's inserts

## Problem

An INSERT into 30 partitions waited for 30 commits in sequence. ClickHouse shows each part at its rename, and
no part may be shown before it is durable.

## Options

| Option | Result |
|---|---|
| Defer a part's commit while its thread has staged another | The writer would show rows that a kill reverts. Not built. |
| Commit all parts that a thread has staged, at the first one's close | By default ClickHouse stages only one part ahead on a local disk, so this alone could only halve the commits. |
| **The same, with `max_insert_delayed_streams_for_parallel_write = 100`** | ClickHouse then writes every byte of all the parts before it closes the first. |

The value is now 32. ClickHouse keeps about 13 files open for each delayed part, so its peak during an INSERT into 100 partitions was 1,283 open files,
against 107 by default and 479 with 32. With 32 such statements at once it exceeded a limit of 20,000; the member keeps none of them open.
`clickhouse-server` raises its soft limit to the hard one, which its packages set to 500,000: 500 for each of 1,000 concurrent queries.
An INSERT into 100 partitions now takes four commits.

A part is complete once its creator has begun another, or is closing one. A shared commit ends before a repeated partition.
That part is of the next block, so other inserts would overtake it, and its rename would need a commit under the table's lock.

A merge's result used to start a commit of its own, and the commit window then waited for a caller that never returns. Now it joins the
next commit. That costs `OPTIMIZE` up to 100 ms for each merge.

## Figures

The scenarios of `bench/database/commits.py` at half scale, one run each, on the `s3` profile. The 32 cores had a load of 230 to 270,
so only the counts are reliable. They are per INSERT of 44 KB, and include its merges.

| | 0.2.0 | Shared commit | Merges join too |
|---|---|---|---|
| 30 partitions: head writes | 31.2 | 3.2 | 2.8 |
| 30 partitions: p50, ms | 2,674 | 471 | 514 |
| One client: head writes | 1.34 | 1.30 | 1.12 |
| One client: calls on the mount | 97 | 77 | 80 |
| 16 clients: head writes | 0.25 | 0.22 | 0.24 |
| 16 clients: inserts/s | 38 | 41 | 38 |
| Deduplication, one client: head writes | 1.15 | 2.1 | 2.1 |
| Deduplication, 16 clients: head writes | 1.04 | 1.10 | 1.08 |
| Deduplication, 16 clients: ms under the parts lock | 89 | 111 | 94 |

A lone deduplicated INSERT pays a second head write, outside the lock: its [probe](failed-reads.md). Concurrent ones use each other's commits
as probes. Skipping the probe after a recent commit would let an INSERT at the start of an outage wait under the lock, so it stays.

## Hedges

The fleet benchmark sent 124 PUTs a second for 33 inserts. This is the emulator's request log of a quarter of it, on 8 cores, one run each:
`measure_clickhouse_fleet.py --phase steady --writers 1 --readers 2 --tables 250 --insert-rate 5.25`.

| PUTs a second | Every commit is hedged | Selected commits |
|---|---|---|
| Blobs of 8.4 inserts, and of their merges | 9.5 | 9.6 |
| The writer's heads | 9.5 | 9.3 |
| Their hedges | 7.2 | 0.2 |
| Each reader's heads; its log segments | 0.75; 0.15 | 0.75; 0.15 |
| The writer's log segments, and the collector | 1.0 | 1.0 |
| Dollars a month | 395 | 298 |
| INSERT of 44 KB, p50 / p99 ms | 123 / 298 | 144 / 334, while all processes needed a third more CPU time |

The mount now hedges a commit only if its callers run in a loop, whose throughput depends on the latency, if four or more share it, or
after an idle second. A commit that no statement waits for is never hedged. In [virtual time](small-part-latency.md), the others lose 11 ms
at p50 and 61 ms at p99.

| Not built | Saves a month, in the fleet | Price |
|---|---|---|
| A reader commits its relinks only with its renewals, every 3 s | $86 | Its least lease margin under load falls from 18.5 to 17 s, and its refs are not durable within 2 s. |
| A deferred rename waits 200 ms for another commit, instead of 100 | about $60 | Up to 100 ms more reader lag, and for each merge of `OPTIMIZE`. |

## Many clients on one table

On 8 virtual cores an INSERT of 44 KB takes 22 ms of CPU with its merges: 15 in ClickHouse, and 3.8 on the mount's threads, for 75 calls. That
allows 360 a second, and the mount's own thread 300. Its profile is flat; waking the callers is the largest item, with 16%.

- **16 clients** share each commit. Their cycle is about 100 ms for the slowest of its PUTs, and 80 ms for their 1,200 calls.
- **64 clients** keep the mount's thread 70% busy. The rest is lost to locks: the kernel's on the table's directory, and ClickHouse's on its parts,
  are held for 10 calls of each INSERT, each of which queues behind the others' calls.

The machine's speed varied by a factor of two, so each option was switched on in alternate seconds of one run. Differences under 5% are noise.

| Option | Mean latency, 16 clients | 64 clients |
|---|---|---|
| **The shared blob and its head write are hedged early** | -13% | +5% |
| Replies to the calls under those locks are not batched | +1% | -10% |
| Only those to `mkdir`, `rename` and `setattr`, with a window of a whole commit; two runs | -5%, -5% | -6%, 0 |
| No commit window | +18% | -2% |
| Small written files stay in memory too | -1% | -3% |
| The kernel caches absent names as well: 70 calls | -9% | -5% |
| The mount's thread polls for 100 µs before it sleeps | -2% | +1% |
| A merge joins a commit only after its upload | +5% | +2% |

Only the first is kept. The two others with a gain would need ClickHouse's part names in the FUSE layer, which the prototypes hard-coded or ignored.
The hedges cost 16 clients about 30% more PUTs per INSERT. They apply only to a lone blob of at most 1 MiB, so a sustained burst pays nothing. A head
that carries all 650 KB would save one of those PUTs, but every follower would receive the bytes, and renewals would be slower in a storm.

## Wrong guesses

- **A closed `checksums.txt` that is not empty is complete.** A kill closes it too, perhaps between two writes of 4 KiB. A part with a multiple of
  that size is now committed at its rename.
- **Releasing the inserts of a commit one by one limits their rate.** Without that order the rate was no higher, and merges fell behind.
