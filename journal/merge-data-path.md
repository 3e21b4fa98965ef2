# The data path of large inserts and merges

## Problem

With [written files as the cache](written-file-cache.md), a merge of 100 columns still ran at 0.4 of a local disk's
speed, sustained inserts at 0.3, and a terabyte cost $0.96. All figures are from virtual machines of 8 cores, with the
emulator on the same cores.

## Where the time goes

- **A merge of 480 MB** made 1,600 FUSE reads, 1,085 writes, 900 `getattr` calls and 800 opens, nearly all one after another.
  The kernel discards a file's attributes at each write, so the `getattr` calls remain. In one profile without the reads,
  it took 4.3 s against a local disk's 1.9: 1.0 s more in writes, which take four thread switches each, 0.5 s for the last
  PUT and the commit, and 0.9 s in the other calls and ClickHouse's own code. The target leaves 0.2 s.
- **Sustained inserts** are limited by CPU. For each GB that an insert or merge writes, ClickHouse takes 8 s on any disk,
  the emulator 4.7 and the member 6.5. A member without any cost would therefore reach 0.6 of a local disk.
  The first access to new pages takes 36% of all CPU time, and half of the member's, because these machines
  return free pages to their host.
- **An INSERT of 39 MB** takes 200 to 250 ms on a local disk, and writes all its columns at its end. A PUT takes 70 ms and
  11 ms per MB, and the head write 70 ms, so no pack size reaches 320 ms.
- **The member's 4.5 CPU s/GB** in `measure_mount.py throughput` were 0.8 for SHA-256, 0.6 for the kernel's copy of the
  requests, 0.7 for the socket, and 1.7 on the disk threads, for one write and 2.5 verified reads. The first three alone
  are twice the target of 1.0.

## Changes

Each row is one change by itself. Several values are separate runs.

| Change | Figure | Without | With |
|---|---|---|---|
| The kernel keeps the pages of ClickHouse's new parts. The close stores the last, partial page, which the kernel would read again. | FUSE reads of that merge | 1,600 | 11, 15 |
| | Its MB/s; a local disk had 201 to 309 | 115, 118 | 125, 144 |
| | INSERT of 39 MB, p50 ms | 593 | 603 |
| Under sustained merges, packs have at least 36 MiB instead of 12 | Dollars per TB, at 1.8 to 2.3 merges per row | 0.92 | 0.65, 0.71 |
| On an idle mount, they have at least 6 MiB | INSERT of 39 MB: p50 ms; PUTs | 603; 6.6 | 527; 8.7 |
| A written part leaves the disk cache with its last ref and handle, not an hour later | `throughput`: CPU s/GB | 5.3 | 4.1, 3.7 |
| | GB/s | 0.66 | 0.74, 0.80 |
| A disk thread for each core, up to 24, instead of 6 | The same on 32 busy cores, with 16 and 32 threads. Under overload there was no gain. | 0.82 | 1.01, 1.37 |

The eviction was measured together with hash batches of 8 MiB, which halve single-lane hashing. Its gain did not repeat:
later alternating runs had 3.5 and 3.1 s/GB without any of these changes, and 3.0 to 3.6 with all. It stays because a merge's
sources no longer displace live parts. The idle minimum is now 8 MiB, with which that insert takes 524 ms and 7.6 PUTs.

With all changes, sustained inserts of 100 columns rose from 132 MB/s at 2.5 merges per row to 141 and 153 MB/s at 3.0
and 2.8. A terabyte fell from $0.96 to $0.66 and $0.62.

## Tried and rejected

| Option | Result |
|---|---|
| Packs of 36 MiB on any busy mount | The writers of `throughput` wait for each rename, and fell from 1.56 to 1.13 GB/s on 32 cores. |
| The mount's thread polls the device for 60 µs after each request | No gain: 3.65 s against 3.60 for the merge. |
| For 600 µs | 3.45 s, for 1.1 s more CPU time. |
| `mmap` instead of `pread` for verified reads | 0.14 s/GB against 0.10 to 0.14, in a test program. |
| SHA-256 in 16 AVX-512 lanes | 0.39 s/GB against OpenSSL's 0.89 in a test program, where two lanes take about 0.6. It needs 16 chunks at once. |
| The kernel also keeps a merge's result above 256 MiB | The same speed, 147 MB/s against 142 and 144, for a second copy in memory. |

## Rejected without building

| Option | Reason |
|---|---|
| Replying to a write before its `pwrite` | It would save a merge up to a fifth. But a resume would have to repeat answered requests, and every later call on the part would wait for them. |
| Hashing in the request's buffer | It saves one read, 0.15 s/GB. The writer would wait for a single lane's 0.6 to 0.9 s/GB. |
| Reading a merge's next column into the kernel's cache | A store into a page that a read has locked blocks the member, even against SIGKILL. |

## Wrong guess

The reads looked like most of a merge's gap to a local disk. Removing them closed a quarter of it.
