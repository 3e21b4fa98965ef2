# Written files as the disk cache

## Problem

A merge downloaded 83 to 106% of what its writer had just written, with serial GETs: 17 MB/s for 100 columns,
against 276 MB/s on a local disk. Those bytes had been spooled to the disk, and then discarded. A pack held upload
memory, so a paused writer had to flush it: 25 to 63 PUTs for 60 MB. The mount also had a read cache of its own,
with a second read-ahead and a polling protocol for erasure.

## Rooflines

| Figure | Limit |
|---|---|
| One merge of 480 MB | A local disk takes 1.7 s, so 0.9 of it leaves 0.2 s. One PUT of 128 MiB takes 1.5 s, and one of 12 MiB 0.2 s. |
| $0.65 per TB | 7.8 PUTs for each insert of 60 MB, with its merges. Five packs and two head writes already take 7. |
| 1.0 CPU s/GB | SHA-256 takes 0.65 and the socket 0.4, before any FUSE call. |

## Design

- **A file above 64 KiB has its own disk file**, with equal offsets while it is written sequentially. Each call opens
  it, because thousands of columns can be open at once. Smaller files stay in memory.
- **Each write leaves a CRC-32C**, which the mount's journal keeps. The hash is computed later, from the disk, and
  would otherwise certify damaged bytes.
- **A pack is a list of file ranges**, which each attempt of its PUT reads again.
- **Packs shrink towards a merge's end.** A merge writes about three times as fast as one connection sends, so a pack
  takes 12 MiB and a third of the remaining bytes, up to 132 MiB. The source parts give the size. For 480 MB that is
  139, 125, 87, 58, 39, 24 and 11 MB. Without a size, a pack takes a third of the bytes so far.
- **The cache finds and evicts chunks, but stores whole files.** A log of 64-byte records maps a chunk's hash to a
  file and an offset. A written file enters by a hard link, and a reader fills a sparse file of the same name. An
  eviction punches a hole, or unlinks the file if a writer's link shows that it is in use.
- **One `ReadAhead`** serves streams, which know their range, and the mount's range reads, which infer it. The latter
  skip what is on the disk, so a cached point query reads only its blocks.
- **Column predictions have a budget**, which right ones refill.
- **Transfers above 18 MiB have their own credits** in the scheduler, which they hold for too long to share with inserts.

## Rejected without building

| Option | Reason |
|---|---|
| One disk file for each chunk, as before | It needs no index, but no file above 4 MiB could be passed through to the kernel. |
| Entries keyed by file | Each append to a Log table would make its readers cold. |
| `mmap` or `sendfile` for the PUT | It saves one copy, 3% of the CPU. A slow disk would block the network threads, and a damaged one raise SIGBUS. |
| 128 MiB for all of a merge's packs | Three PUTs fewer, and up to 1.3 s more for each merge. |

## Results

From `bench/measure_clickhouse.py --scenario merge_100_columns --scenario cached_queries` and `bench/measure_sql.py`,
in one to three runs on 32 cores with a load of 60 to 150. Counts are reliable there, and times are not. "Before" is
release 0.2.0, on another machine.

| Change | Figure | Before | After | `s3` disk with a cache |
|---|---|---|---|---|
| Written files stay | Bytes that a fresh merge downloads | 83 to 106% | none | none |
| Packs from files | Data PUTs for 60 MB | 25 to 63 under load | 6 | 208 |
| Full packs | The same | 6 | 5, computed; all PUTs fell from 8.3 to 7.8 | |
| Shrinking packs | Data PUTs of a merge of 480 MB | 17, computed | 7 | 209 |
| Prediction budget | Download of 3 of 10 columns, over their size | 2.3 | 1.2 to 1.3 | 1.0 |
| Cache writes borrow upload memory, on four threads | Share of a cold scan that is not cached | a quarter | none | none |
| No read-ahead on the disk | Cached point queries/s, over a local disk's | 0.51 | 0.85, one client | 0.81 to 0.84 |
| All | Dollars per TB, at 1.6 to 1.7 merges per row | | 0.80 to 0.86 | |
| All | Speed of that merge, over a local disk's | 0.06 | 0.33 to 0.41 | 0.35 to 0.44 |
| All | The member's CPU seconds per GB inserted | | 3.8 to 5.1 | |

The separate credits of large transfers were not measured.

## Failures and wrong guesses

- A first run downloaded one of four fresh parts. The likely cause was the periodic eviction of dropped parts, which
  also took a part between its upload and its commit. Pinned parts are now exempt, and it has not recurred.
- Capping the credits of one large transfer broke the scheduler's bound on the bytes in flight.
- Closing a pack half a chunk early gave an insert of 100 small columns six PUTs instead of five.
- Without GETs, a merge is limited by FUSE. For each column of 4.8 MB it waited about 11 ms for its eight opens and
  first reads, and 7 ms for five writes, on a busy machine. SHA-256 is only 11% of the member's CPU, and the kernel
  over 60%: copies and thread switches.
