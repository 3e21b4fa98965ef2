# Damage and repair

## Problem

One unreadable manifest stopped all collection until every member, stopped ones too, had dropped its
part. The documented cure for a damaged head, restoring an earlier version, made the collector delete
the blobs of five of six later inserts, because its cursor was a sequence number. A part that was
inserted again deduplicated onto the blob that had been lost.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| What does a round do with an unreadable object? | Defer its change, and retry it in every round | Exact for manifests, but a lost segment has no change to defer. |
| | **Skip it, and retain all blobs below a key generation** | One rule for manifests, segments, checkpoints and heads. Counts below the bound may be wrong, so negative ones are clamped there and are an error elsewhere. |
| How does a writer avoid a lost blob? | Only a list that `fsck` publishes | Races with the poll of `pool/state`, and misses damage that nobody has looked for. |
| | Read and verify the chunk | Costs as much as uploading it. |
| | **A one-byte GET, plus the list for wrong content** | One round trip and 8% of a PUT's price per reused blob. |
| Where do recovered bytes go? | New blobs, with a relocation on every member | Needs fresh evidence at each member, after a scan that can outlast the window. |
| | **Under the same key, with zeros for dead ranges** | No ref changes. Readers verify chunks, never whole blobs. |
| How does a repair reach a process whose head is garbage? | Ask it | Its address was in that head. |
| | **It saves its last head beside its log** | Also works after the process has ended. |
| Which replicas complete a lost head? | The union of all members' | Three rules, for direct, former and indirect followers, and eight commits to get them right. The result was a state that no member had. |
| | **For each table, the member that is furthest along** | One ranking. |
| That member lacks a part, and no log shows who has dropped it. | Drop it | The first version. A follower's own drop then reached the writer and every other follower, and the collector deleted the bytes. |
| | Return it to the table | The usual cause is the writer's merge, whose rows would then count twice. |
| | Refuse the repair | No command can supply the missing log, so the member would stay down. |
| | **Keep it in a void snapshot** | `status`, `fsck` and `snapshot restore` already handle those. A part that no member's state or log names any more is still lost. |

## Wrong guesses

- *A full round is always safe.* Evidence is safe because the drop that ends it is in a log. After a
  rollback, or when an index has counted refs whose drops it could not read, there is no such drop, and
  a full round would free blobs that a writer is about to name. Hence the quarantine of three generations.
- *The blobs of a manifest that is unreadable at its drop can be freed if the ref names them.* Its
  chunks would stay in the index and be offered for deduplication. They wait for a full round.
