# The fleet's latencies, by size

[One run](alternating-runs.md) of `measure_clickhouse_fleet.py` had an insert p99 of 923 ms, against 510 ms before, and its
query p99 tripled in `lost_reader`. Neither recurred in those phases at e2aa2e5, though a 5 s window of `new_reader` had an insert p99 of 958 ms.
One fleet on 32 cores ran `steady` three times, `new_reader`,
`lost_reader` twice, `new_reader`, `lost_reader` and `steady`, in 400 s. The windows are therefore not independent, and later ones have larger tables.

## Steady state

Latencies are p50 / p99 in ms, over 40 s. The third window also ran the control statements.

| | First | Second | Third | Last |
|---|---|---|---|---|
| All inserts | 163 / 492 | 161 / 495 | 161 / 514 | 173 / 496 |
| 44 KB, 80% | 154 / 325 | 152 / 352 | 151 / 333 | 166 / 376 |
| 2 MB, 18% | 189 / 363 | 177 / 353 | 188 / 370 | 196 / 399 |
| 40 MB, 2%: 16 to 27 samples | 491 / 621 | 480 / 716 | 522 / 979 | 567 / 680 |
| Control: 40 MB into a `Null` table | | | 90 / 321 | |
| Control: 40 MB into a local table | | | 162 / 447 | |
| All queries | 16 / 81 | 18 / 89 | 19 / 102 | 25 / 157 |
| Under 10,000 matching rows, about 64% | 11 / 41 | 13 / 54 | 14 / 60 | 17 / 89 |
| Under 500,000, 30% | 31 / 96 | 33 / 105 | 38 / 118 | 40 / 177 |
| More, 7% | 43 / 98 | 43 / 124 | 45 / 114 | 56 / 201 |
| Control: `SELECT 1` | | | 4 / 14 | |
| Control: the query's hash on a million generated rows | | | 12 / 51 | |
| Idle cores; disk utilization | 15; 6% | 15; 12% | 14; 12% | 11; 21% |
| Cores of the readers' servers; of their members | 7.2; 4.7 | 7.3; 4.8 | 7.5; 5.1 | 8.6; 5.6 |
| Dollars a month | 1,352 | 1,346 | 1,323 | 1,461 |

As 2% of the inserts have 40 MB, the p99 of all is about their median. Of its 522 ms, generating the rows takes 90 and writing a local part 72.
The pool adds 360 for FUSE, the upload and the head write, which were not timed separately. Faster large inserts alone would not
reach the target of 300 ms, because the smallest inserts' p99 exceeds it too.

The queries' p50 lies among the small tables, where `SELECT 1` accounts for 4 ms. Their p99 comes from the tables with many recent rows.
Neither the computation nor the machine's average load explains it, which leaves reading their parts. Cache misses, FUSE calls and the
number of parts were not separated. The p99 doubled during the run, and the bill passed its target of $1,400; neither cause is isolated.

## Readers

| Phase | Figure | Repetitions |
|---|---|---|
| `lost_reader` | Query p99 before / after, ms | 213 / 132, 128 / 122, 263 / 428 |
| | Idle cores; disk utilization | 10; 15%, 12; 18%, 8; 23% |
| `new_reader` | Seconds until started; every table is current; warm | 2.5; 9.2; 14.2, and 2.4; 10.0; 20.0 |

No statement failed in a reported window. Before any fault, the p99 of `lost_reader`'s 13 s windows ranges from 88 to 263 ms, so one pair cannot
establish a factor of two. The second new reader reused the first one's member name, with both disks erased.
