# The baseline

The baseline is commit **507585c**. The collector arrives with 34db9d0, but the main job also needs
`fsck` and `POST /v1/gc`, which this commit adds. Its own `tests/system/test_fleet.py` passes, on the
emulator and on MinIO: 24 members insert and merge, restart with empty disks, read everything back,
and collect every blob.

It already has packs, hedging, carried parts and delayed relinks, so it is not a naive design. What
those gain is in [small-part-latency.md](small-part-latency.md),
[replica-visibility.md](replica-visibility.md) and [shared-packs.md](shared-packs.md).

## Figures

`BLOBPOOL_BIN_DIRECTORY=BASELINE/build/bin scripts/python bench/measure_fleet.py SCENARIO`, on an idle
32-core AMD EPYC virtual machine. The two commits ran alternately, three times each, under the load
generator of the later one. Each cell is the range of the three runs. No run had a wrong answer, a
failed operation or a lapse.

| Scenario | Figure | 507585c | b098aa7 |
|---|---|---|---|
| `ingest`, 30 s | GB/s, all that was offered | 2.05-2.07 | 2.04-2.06 |
| | dollars a month | 3,045-3,053 | 3,035-3,048 |
| | 44 KB p50, ms | 97-98 | 98-103 |
| | 44 KB p99, ms | 241-254 | 236-253 |
| | 60 MB p99, ms | 614-703 | 567-586 |
| | 326 MB p99, ms | 1,487-1,589 | 1,114-1,192 |
| | replica lag p99, ms | 12-13 | 13-19 |
| | durability lag p99, s | 1.11-1.13 | 1.11-1.14 |
| | cores of the four writers | 4.5-4.9 | 3.0-3.4 |
| | largest writer, MiB | 1,300-1,682 | 647-651 |
| `ceiling`, 12 s | GB/s | 2.6-3.6 | 4.5-4.8 |
| `many-small`, 8 s | parts/s of 10,000 offered | 9,110-9,330 | 9,420-9,880 |
| | p99, ms | 1,205-1,429 | 871-981 |

[fleet-throughput.md](fleet-throughput.md) and [ingest-cpu.md](ingest-cpu.md) explain the differences.
The bill, the small-part latency and the lags have not changed.

## One PUT per file

s5cmd uploads the same parts, one process for each, and writes no metadata. One run each, on such a
machine.

| Scenario | PUTs per part | Dollars a month | p50 / p99, ms |
|---|---|---|---|
| `s5cmd-small`, 20 s | 10 | 4,330 | 167 / 320 |
| `s5cmd-ingest`, 30 s, 1.9 GB/s | 74 | 31,800 | 44 KB: 218 / 2,072; 60 MB: 341 / 4,367; 326 MB: 648 / 3,908 |

The estimate had been $16,200. The workload's wide parts have 265 files, which makes its mean twice
the one assumed. s5cmd's median for a large part is below the pool's, since it commits nothing. Its
p99 under `ingest` is high for every size, so a stall of the machine is the probable cause, and it
says little about s5cmd.
