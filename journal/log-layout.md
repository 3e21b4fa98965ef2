# How a head names its log, and how writes outlast the grace window

## The log

The starting design chained segments backwards. A follower of the target load spills a segment every
few seconds, and must retain them for three generations, or for hours during a long round. At 25 ms
per dependent GET, 400 segments would take the whole 10 s budget of a cold load, and the collector
would have to walk every chain to learn which segments are alive.

So the head lists all its segments, and a background job merges the 16 smallest adjacent ones when
there are more than 48. A load is then a few parallel round trips, and reachability is a field of the
head. Inline batches and stored segments are entries of one list, so spilling, merging, and committing
a large batch by pointer are the same operation.

Checkpoints are computed from the previous checkpoint and the log in the bucket, not from memory.
Memory includes relinks that are not durable, and a snapshot of it would need copy-on-write or a
pause. The cost is GETs of objects that the member wrote itself. The same function serves
checkpoints, the collector and `fsck`.

## Long writes

| Option | Verdict |
|---|---|
| Temporary refs, as first designed | Needs partial manifests, hidden names, and removal at the end of each epoch. |
| The writer holds its head's generation back | Trivial, but one stuck client stops collection for the whole pool. |
| **The write that adopts the next generation names the pinned blobs** | Nothing to remove, no extra request, and no write can fail by taking too long. |

The last relies on a head advancing one generation at a time while it is mounted, and on the batch of
that write counting in the older generation.
