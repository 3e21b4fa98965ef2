# fc522b1 against 9ae4d81

These runs check the combined gain of the changes to [merges](merge-data-path.md), [commits](insert-commits.md),
[peer reads](peer-cache.md) and [restarts](mount-resume.md). The commits alternated on 32 cores, with the commands of
[Performance](../docs/performance.md). The host was contended in the third pair: the cores waited for it for 186 and 788 s in all.

| Figure | fc522b1 | 9ae4d81 |
|---|---|---|
| Merge of 100 columns, MB/s | 83, 110, 62 | 131, 159, 107 |
| As a fraction of the local disk's in the same run | 0.44, 0.33, 0.26 | 0.41, 0.42, 0.47 |
| INSERT of 39 MB, p50 ms | 684, 618, 803 | 601, 527, 787 |
| Inserts/s, 16 clients | 73, 72, 58 | 79, 78, 59 |
| MB that 20 readers download for one query each | 1,939, 1,403, 2,154 | 98, 123, 95 |
| Median pause after kill -9, s | 0.59, 0.64, 0.60 | 0.64, 0.62, 0.62 |
| With 100,000 parts | 1.24, 1.17, 1.51 | 1.30, 1.14, 1.56 |
| After SIGTERM | 1.04, 0.91, 1.20 | 0.94, 0.93, 1.02 |
| With 100,000 parts | 1.82, 1.52, 2.04 | 1.53, 1.48, 1.72 |
| The journal's share of the member's CPU, small inserts, % | 7.4, 8.2, 7.5 | 7.6, 7.9, 6.9 |
| With 100,000 parts | 20.6, 7.4, 7.4 | 6.6, 7.0, 7.4 |

The downloads fell clearly. The merge's median rose by about the old range. Both kinds of insert gained in every pair, but
by less than that range. The pauses and the journal's share did not change beyond the noise.

The fleet's `steady` phase has one run before those changes and one after, on different machines. Its bill fell from $1,686 to $1,326 a month, while
the insert p50 / p99 rose from 155 / 510 to 173 / 923 ms, and the query p99 from 118 to 149 ms. [Fewer hedges](insert-commits.md#hedges)
predict 11 / 61 ms of the inserts' rise. The rest is not explained, and [did not recur](fleet-latencies.md): four later windows had an insert p99 of 492 to 514 ms.
