# Sharing checkpoints, and loading refs on demand

Release 0.1.0 kept every ref in each member's memory, and each member wrote its own checkpoints. At 2.7
million refs that meant 6 s for a restart, 36 s for a new follower, 1.1 GB per member, and 11 KB of log and
checkpoints per part in a fleet of 24. A snapshot copied every ref, in 21 s and 6.8 GiB.

## Roofline

| Quantity | Bound |
|---|---|
| A stored ref | 72 bytes of hashes; about 100 compressed, so 270 MB in all. That exceeds the 256 MiB target even undecoded. |
| A restart | About 9 dependent requests, two of them PUTs: 0.35 s. The rest of a second replays about 200,000 changes. |
| Bytes per part | 24 logs of about 70 bytes are 1.7 KB. A follower that merged its own checkpoints would add about 450 bytes, or 9 KB for 20. |

## Signed runs instead of a tree

The starting design was a tree with boundaries that depend on the keys, rewritten when the log has a quarter
of its size. It was not built, for this arithmetic: that trigger leaves up to 675,000 changes to replay, and
a shorter interval rewrites at least one leaf in each of 1,500 tables per checkpoint. Runs of additions and
removals make a checkpoint cost what has changed, so an origin can write one every 8,000 changes.

They also make sharing a matter of storage alone. A follower's table is the source's runs plus (own state
minus source's state), and common runs cancel unread. Logs stay fully resolved, so the collector's counts,
version vectors and the change feed need no new rule, and no root needs a filter. Naming and releasing a
root are not transactions: two rules on generations suffice (`spec/shared_runs.pml`).

Readers fetch whole packs of 255 KiB, not leaves. A restarted follower needs the index of every active table,
which would be thousands of requests.

## Steps

`bench/measure_cold_load.py` with 1 or 2 readers. The machine had a load average near 90 on 32 cores, so the
times are rough. [Later runs](runs-of-0.2.0.md#large-namespaces) have those of an idle one.

| Change | Effect |
|---|---|
| Runs, borrowing, attached tables, a cache of 128 MiB | Restart 0.75 to 1.0 s and 175 MiB. New follower 4.3 s. Snapshot 1.3 s. |
| A checkpoint after 2 s without growth, and one comparison for sources that follow each other (measured together) | New follower 1.1 to 1.4 s. Later runs took up to 5 s, probably when that checkpoint was still in progress. |
| Packs on disk | About 10 GETs for a restart instead of 535, and none for a miss in memory. |
| 8 MiB of log after a checkpoint instead of 12, a cache of 102 MiB, and freed memory returned (together) | A reader has 257 to 315 MiB after the ingest instead of 496. Its peak stayed at 400 to 530. |
| Checkpoints in the foreground under traffic, and fewer suspensions per table (not measured apart) | When the writers' checkpoints starved, each follower wrote 92 to 124 bytes of nodes per part. It writes 3 to 13 when they keep up. |
| A follower skips a source's attachment of a state that it already has | A follower that started just after four mutual followers had compared its state with each, for 4 s of CPU time instead of 0.2. Three alternating runs: 1.14, 1.47, 4.71 s before, and 1.38 to 1.40 s after. |

## Wrong guesses

- *Bounding the log bounds a new follower.* It loaded the logs of all four sources, each of which held the
  other three's relinks, and three of its four attachments were wasted.
- *A checkpoint is background work.* Twenty followers depend on the origin's being recent.
- *The order of a name's refs can be kept.* A sum has none. The oldest ref is now the visible one, on every
  member alike.

## Not built

- **Shared logs.** Of 3.1 to 3.4 KB per part, the readers' logs are 1.35 KB and the writers' 1.3 KB, most of it
  relinks. Sharing would remove up to about 2.3 KB, but no head write. It needs the collector to resolve each
  follower's filter and version vectors, or a log that is no longer self-contained. This is an estimate only.
- **A restore without a transaction per ref.** Restored refs need new versions, so runs cannot be reused. A
  restore reads only differing runs, but builds its transaction on the member's thread.
