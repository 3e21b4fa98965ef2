# Converging after a head is restored

Restoring an earlier head, or copying a pool beside its writers, gives a namespace a second history.
Release 0.1.0 compared only sequence numbers: a follower skipped the new history's first transactions,
and answered a read at a new position with the lost bytes. `tests/system/test_histories.py` reproduces it.

## Keeping numbers apart

The process that mounts a restored head cannot know that it is restored.

| Option | Verdict |
|---|---|
| Ask the other heads for their cursors before the first write | Misses cursors that are not durable yet, and the positions that clients hold. |
| A counter in `pool/state`, raised by each start | 24 starts contend for one key, and a restore of the whole pool restores it too. |
| A new origin id for each mount | Version vectors grow with every restart. |
| **Continue at the store's time in microseconds** | No request. Sequences take 8 bytes, and stay below 2^53. |

`Date` has a resolution of 1 s. The local clock orders mounts within it if it lies between the bounds on
the store's clock. The first version clamped a wrong local clock to the bounds, and the simulator then
found equal sequences after a restore and restart within 300 ms. Such a process now waits out the second.
Waiting at every attempt was wrong too: with a grace window of 1 s, the collector's fence always won.

## Bringing dropped refs back

A follower has seen the drop of a ref that the restored source has again, and relinks no version twice.

| Option | Verdict |
|---|---|
| The follower puts the same version again, with a flag that its followers honour | Rejected on paper. In a cycle the old drop and the new put chase each other for ever, and any limit on hops can end on the drop. |
| The follower drops the lost puts at once | With a mutual follow, the source replays the lost merge and then that drop, and loses inputs and output. |
| **The origin reissues its refs under new versions** | The set's rules stay as they are. The follower waits for the reissue, so that it changes in one step. |

The simulator found three more orders that lost a merge or reissued without need: a relink admitted while
the reissue was in flight, the echo of a lost merge after a newer own write, and a fence's transaction
numbered inside the gap of a mount.

A restored source ignores a follower's drops in a table where a newer version may hide the output of a lost
merge. That rule was wrong in both directions:

| Fault | Fix |
|---|---|
| A version recovered from a second follower counted as newer, so the reissue undid the first one's own drop (seed 5313406). | Recovered versions count only if the comparison omits a lost ref. Without that condition, two restores of one head lose a merge's inputs and output. |
| A lost move's output was hidden in one table, and its input was dropped in another. | A drop is also ignored if a hidden ref in the same step has its content. |

A source that did not follow back still undid a follower's own drop, and brought back the inputs of its
merges. A version vector does not say who dropped a ref.

## Refusing instead of recovering

The automatic reissue was then removed. It could not tell whose drop it undid, an indirect follower listed an
incomplete table meanwhile, and a source without a peer address noticed a follower only after 10 minutes.

| Question | Option | Verdict |
|---|---|---|
| Which state wins? | The furthest follower's | Loses no acknowledged write. But the member may have merged the same inputs again, and then needs the rollback as well. `member drop` and `promote` give this outcome. |
| | **The restored head's** | One authority, as before. |
| Whose drop was it? | Tombstones in the summary | A permanent cost for rare damage, and unbounded in a follower that keeps dropping. |
| | **The follower's log, which is not trimmed during a divergence** | Exact if the restored head is within the grace window, as it must be for its blobs to exist. It was not in 3 of 7,967 simulated restores. |
| Who is told? | The source, by requests and by the cursors in heads | A head has no cursor while rules change (seed 6303341). |
| | **Everyone, by `pool/state`** | Two counters that only grow, so a delayed report cannot undo a repair. |
| How does a stopped follower notice? | Its cursor's checksum | Needs the source's log, which is trimmed. |
| | **The source records the gaps of its last 32 mounts** | About 20 bytes each. |

A first run of 9,500 restores failed 24 times, and later ones less and less often:

| Fault | Fix |
|---|---|
| A follower restarted from its lost cursor after it had trimmed its log, and reported a second divergence. | The cursor that leaves a lost history is always logged. |
| A relay's own drop counted as lost, because it arrived in a comparison that also brought lost puts. | Only the relay's log decides. |
| An own write preceded the pending relink of a regained version, which followers then skip. The old design had this too. | Own writes wait for that relink. |
| A lost request or a stalled fence kept a repair waiting for one or two minutes. | Both have short timeouts. |

That repair was still wrong in three cases: it replaced a merge's output with collected inputs, undid a
follower's own drop that its log no longer had, and returned the inputs of a lost part that a follower had
merged. It now refuses unless the blobs and all logs prove that the returning refs are right. Tracing which
lost part contains which input was rejected: an engine may drop the inputs in a later transaction.

A follower of a diverged source also refused every unknown table that its rule matched, so a new table of
another writer failed. The history check found that, and was first given an exemption for it, which was
wrong. An unknown table is refused only because an earlier epoch may have shown it, so that refusal now ends
with the first catch-up.

## Telling copies apart

A copy has the same secret, ids and addresses. Its location may be equal, and endpoint names differ
among members of one pool, so neither identifies a bucket. A mount that happened after the copy does: it
is in only one of the two. Each side verifies the other's, for one GET per pair of processes.

## Dropping a source

`member drop` could refuse while a follower is behind, but a follower can start between the check and
the write, and a dead follower would need a flag. Instead the collector moves a retired head along with
the generations while a durable cursor is behind it.
