# Where one writer's time goes, and the changes that gained nothing

## Problem

One writer should insert 700 MB/s with its merges, and takes about 375. With 44 KB inserts, 16 and 64 clients should reach 1.5 and 3.5 times
the `s3` disk, and reach 0.9 and 1.9. **None of the changes below raised a rate by two standard errors, so none was kept.**

The sustained load is `measure_sql.py --columns 100 --readers 0 --clients 24 --tables 8 --ttl 15 --warm-up 18 --duration 20`, in memory, on
5024d35f. Its admission of inserts is smooth, unlike that of the [earlier runs](sustained-writes.md).

## The calls

From `strace` and the mount's counters, for one statement on an idle mount. The wide parts have 213 files.

| Call | INSERT of 44 KB | Of 60 MB | Merge of three of those | Why it remains |
|---|---|---|---|---|
| `lookup` | 21 | 226 | 296 | The kernel sends one before each `create`. |
| `create` | 10 | 213 | 214 | |
| `write` | 10 | 215 | 395 | ClickHouse's buffer has 1 MiB, as has a request by default. `statistics.packed` takes 80, of 4 KiB. |
| `getattr` | | | 399 | A write invalidates the file's attributes, and a `create` the directory's. ClickHouse then calls `stat`. |
| `open` | | | 303 | It pins the part, and only the whole mount can do without it. |
| `release`, which nobody awaits | 10 | 213 | 517 | The same |
| `unlink`, on another thread | | | 639 | |
| Others | 5 | 11 | 40 | Only the last file of a part has a `flush`. There is no `getxattr` or `opendir`. |

The three lookups that repeat an absent staging directory's name can be cached. Most of the others are the kernel's own checks of a new name.

## Sustained inserts

Single runs on a virtual machine of 32 cores. Its CPUs waited for the host in the runs marked *.

| | Inserted MB/s | Merges per row | Written MB/s | Calls/s | The mount's thread runs |
|---|---|---|---|---|---|
| Pool* | 378, 288 | 2.4, 1.9 | 950, 637 | 14,500, 10,800 | 51%, 53% |
| Local disk* | 1,142 | 3.5 | 3,977 | | |
| `s3` disk* | 201 | 2.1 | 446 | | |
| Pool with the changes marked † below | 372, 249* | 1.9, 1.9* | 931, 477* | 15,000, 8,700* | 51%, 48%* |
| And a follower, which is a witness | 408 | 2.0 | 1,015 | 14,200 | 52% |
| And instead 32 merge threads and 48 clients | 408 | 1.9 | 1,173 | 16,800 | 54% |
| `s3` disk with those | 246 | 1.6 | 415 | | |

In the run with 378 MB/s, 15 threads of ClickHouse were merging and 14 inserting. A local disk's 22 busy cores are 6 here.

| State | Threads |
|---|---|
| Running, including the kernel's part of a call | 6.1 |
| In a `write`, including its CPU time | 6.8 |
| Waiting for the last PUTs and the commit: inserts; merges | 4.2; 2.1 |
| The remainder, which includes the other calls | at least 10 |

The target is 1,890 written MB/s, at 2.7 merges per row. These limits are extrapolated from that run.

| Resource | Cost | Limit, written MB/s |
|---|---|---|
| 32 cores | 12.5 s/GB: ClickHouse 6.4, the member 5.0, the emulator 1.1 | 2,560 |
| **The mount's thread** | 15.3 calls per MB, of 35 µs | **1,870, if it never waits** |

So the pool is at half of the limit, and the limit is the target itself. Reaching it needs fewer files, as with
[compact young parts](sustained-writes.md#compact-young-parts-not-a-default), or calls that run on several threads. The pool refuses a table with
`min_bytes_for_full_part_storage`, so ClickHouse's packed parts were not measured.

On 12 cores, which the load saturates, the pool writes 700 MB/s, and that thread runs for 49% of the time and waits for a core for 36%. **On 32 cores it waits
for 6%, and why twice the threads then add only 12% more calls is still unknown.**

## Inserts of 44 KB

On 12 reserved cores of a busy machine, averaged over the variants below. The `s3` disk was not measured there; elsewhere it takes 94 and 110 a second.

| Clients | Inserts/s | Target | Limit | How it is counted |
|---|---|---|---|---|
| 16 | 115 | 141 | 138 | A hedged head write with the parts takes about 81 ms, by computation. On an earlier prototype of a daemon without a store, 16 inserts took 35 ms. |
| 64 | 201 | 385 | 313 | The mount's thread runs for 64% of the time, which is 3.2 ms for an insert and its merges. |

If the 16 clients need longer to return than the commit window lasts, they form two groups, such as 11 and 5, and each waits for two commits. Only
[overlapping commits](carried-packs.md) would remove that.

## The changes

Each variant was switched at run time, in a balanced random design of 50 to 60 intervals of 1 to 1.5 s, on those 12 cores. A figure is the change of the rate in
percent, with its standard error. The same design on the 32 cores had errors of 8 to 12%, because its host was contended, and showed no gain either.

| Change | Written MB/s | 16 clients | 64 clients | Remark |
|---|---|---|---|---|
| † The kernel caches an absent staging name, and `statfs` does not ask the member's thread | -3 ± 4 | +9 ± 6 | +3 ± 8 | The first figure also drops each `forget` on receipt. |
| Replies under a table's locks are not batched († except those to lookups) | | 0 ± 6 | -2 ± 8 | |
| The commit window lasts a whole commit, and opens more readily | | 0 ± 6 | -14 ± 8 | |
| The mount's thread and the receivers ask the scheduler for slices of 100 µs | -7 ± 4 | +3 ± 6 | +2 ± 8 | |
| † A merge's packs follow its write rate, and the last has 12 MiB | -3 ± 4 | | | 8 ± 4% more PUTs |
| † The pages of idle request slots stay | +1 ± 5 | | | |
| No receivers | -2 ± 5 | | | The member's CPU per GB: -9 ± 3%. The mount's thread is saturated. |
| Two receivers instead of eight | +4 ± 5 | | | CPU: -6 ± 3% |
| An `eventfd` wakes the receivers at the end of a burst | 0 ± 5 | | | The end takes 0.9 ms instead of 1.2. |
| The last two together, in another run | +6 ± 4 | | | CPU: -9 ± 3% |

**Two receivers are the best candidate.** They were not measured on 32 cores, or in `measure_mount.py throughput`, whose copies they could limit.

## Wrong guesses

- A model predicted that smaller last packs halve a merge's wait for its PUTs, from 0.64 to 0.29 s, and gain 7%. On 32 cores, the merges that wait for their
  PUTs and commit only fell from 2.1 to 1.9. On a busy machine, the commit alone took 0.2 to 0.5 s of that wait, without a witness.
- Nothing reads the device between a burst's end and the exit of its last receiver, which sleeps for up to 4 ms. That happened 55 times a second under a light
  load on a busy machine, for 11% of the time, and looked like the unknown wait. Removing a part of it changed no rate under the full load.
