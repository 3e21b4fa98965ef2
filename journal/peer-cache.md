# Reading from other members' caches

## Problem

Twenty readers that read the same 94 MB downloaded 1,888 MB, and did so again after every merge.
Each also fetched the manifest of every new part. The lower bound is one download for an old part,
and none for a part that its writer has cached.

## Design

| Question | Choice | Rejected, without a prototype |
|---|---|---|
| Whom to ask | The owner, which asks the writer | The writer first: 200 readers of 1% of 2 GB/s would take 4 GB/s of its link. |
| Unit of ownership | The chunk's hash | The blob: one owner would serve a pack of 128 MiB to all, and repacking would move it. |
| Membership | Joins through the followed sources | Reading every head: 40,000 GETs per refresh for 200 members, and none succeeds in an outage. |
| Hedge | An owner that is still loading says so every 25 ms | One timer, which either duplicates ordinary GETs or waits too long for a dead peer. |
| Signature of a reply | HMAC over a GMAC, on a worker | SHA-256 on the member's thread, at 0.65 s/GB. CRC-32C alone, which anyone on the network can match. |

Loads are shared by block, because the read-ahead of two readers overlaps without being equal.

## Pulling and pushing

Commit ad97042 adds pushing. Before a mount shows a fresh part, it loads the files that were read
in that table during the last minute, at up to 64 MiB/s, and waits for up to 100 ms.

| | Pull | Pull and push |
|---|---|---|
| `measure_clickhouse_fleet.py --tables 200 --duration 20 --phase steady`, CPU seconds of three runs on a quiet machine | 671, 684, 724 | 780, 782, 853 |
| `measure_sql.py --storage pool --columns 10 --readers 4 --rate 60`, once on a busy machine: query p50 / p99 | 50 / 228 ms | 47 / 180 ms |
| Its replica lag p99 | 491 ms | 645 ms |
| Its downloads | 6.7 MB/s | 15.4 MB/s |

The latencies of the fleet runs were not recorded, and those of the single runs differ by less than
their noise: the insert p99, which pushing does not affect, was 2,237 and 1,707 ms. Pulling stays,
because its cost follows what is read. That of pushing follows what is written, times the readers.

## Gain of pulling by itself

`measure_cache_group.py` with 20 readers, once, on 32 cores with a load average above 100:

| | `--cache-group none` | One group |
|---|---|---|
| `cold-scan`: downloads | 1,888 MB in 500 GETs | 384 MB in 94 GETs, 69 of them hedges |
| `new-reader`: read of 200 KB, p50 / p99 | 31 / 95 ms | 3 / 57 ms |
| `new-reader`: from its start until it has read 94 MB | 7.8 s | 2.0 s |

Every hedge is a duplicate download, and the hedge delay is fixed, so members that are starved of CPU
share less. Without starvation, in the virtual time of `cache_group_test.cc`, 20 readers download
under 1.05 times a part, and a writer sends it once for 200 readers.
