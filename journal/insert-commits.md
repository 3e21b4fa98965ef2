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

## Wrong guesses

- **A closed `checksums.txt` that is not empty is complete.** A kill closes it too, perhaps between two writes of 4 KiB. A part with a multiple of
  that size is now committed at its rename.
