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

In the virtual time of `cache_group_test.cc`, 20 readers download under 1.05 times a part, and a writer
sends it once for 200 readers.

## The hedge delay under load

A fixed delay of 75 ms fired whenever members were busy. Each hedge also made its peer unavailable, so that the
next owner downloaded that peer's share. The wrong guess was that a peer's own history could set the delay: a burst
begins in an idle group, and has no reply yet after 75 ms. The signal is the other peers, whose pending requests are
as old. One silent peer does not move their median.

`measure_cache_group.py` with 20 readers on 8 cores, MB from the store. One reader needs 90 to 94 MB, and
`query` can need less because the writer has its part cached. Each row adds to the one above.

| Timeouts | `query` | `cold-scan` | `fresh-scan` |
|---|---|---|---|
| Fixed | 2,882, 2,802 | 633 | 1,218 |
| The hedge delay grows by 4 times the median, until 300 ms without any reply | 778 | 115 | 94 |
| By 8 times its excess over 25 ms, until 500 ms; the request timeout of 2 s grows too | 80, 15 | 94 | 94 |
| That timeout starts at 3 s | 54, 28, 15, 11 | 94, 124, 128 | |
| A failed request goes to the next owner, not to the store | 5 | 94 in six runs | |

The second row had 154 request timeouts, each of which suspends a live peer. The queries take 7 to 9 s in every row on
one machine, where half of the CPU time is the virtual machine's first use of memory pages.

| `point-queries`, p99 / maximum in ms | No fault | A peer is killed | A peer is paused |
|---|---|---|---|
| Fixed | 93 / 107 | 63 / 86 | 144 / 208 |
| Growing, the worst of four runs | 52 / 79 | 74 / 187 | 149 / 305 |
| And the next owner | 44 / 57 | 45 / 55 | 117 / 139 |

If all peers with a recent request stop at once, their first reads wait 0.5 s longer than before. A request without
another to compare with, such as the first for a manifest, is still hedged after 75 ms.

## Relays

With [200 readers of fresh data](scaling.md#readers), the readers' cores were a third idle while queries waited for
seconds. All miss a new chunk at once, so its owner sent it 200 times: 1 MB then occupies a link of 340 MB/s for 0.6 s.
The sampled readers had each sent 29 to 1,509 MB. The other peers were fast, so the timeouts did not grow, and readers hedged.
The wrong guess was that even ownership gives even load: it does only on average.

Above 24 peers, the hash order therefore defines a tree with 8 children. Its three levels take 24 transfers in
sequence instead of 200. Queries/s rose from 2,189 to 5,121, and the mean GETs/s fell from 154 to 99. The second
build also had the retry at the next owner, and ran on other machines.

The cost is that a read by one member alone passes through up to two relays, which cache it too. The fan-out was
computed, not measured, and so was its alternative: 24 children would take 48 transfers. Smaller groups have no
relays because they were not measured with any, although 20 readers hedged 45 times each in 100 s.

In virtual time, with 8 of 40 readers faulty, the other 32 read a part correctly within 0.3 s. The bucket sent it once if the 8 were dead, and 6.3 times
if they stalled, because each child hedges alone. Wrong bytes cost as much, until a child asked its next parent after those too.
