# Judging a late write once

A [prepare write](prepare-write.md) has since replaced the evidence of stamps and of absence.

## Problem

In format version 1, every reader judged a head's last batch from `Last-Modified`, on every read. Three
runs on real processes broke promises 1 and 2:

| Input | Result |
|---|---|
| Insert, kill -9, copy the head onto itself 21 s later, restart, insert | The writer lost the first part, and its follower skipped the second, which reused the sequence number. |
| A store whose `Last-Modified` is 30 s ahead of its `Date` | An acknowledged insert was lost at the restart. |
| A store that stamps a PUT on arrival | A write that was applied after the lapse was visible. |

## Decision

Readers show only confirmed batches, and the write that ends an epoch records a
[verdict](../src/refs/README.md#verdicts). These details were decided by reasoning and by
`spec/verdict.pml` and `spec/lease.pml`. The rejected options were not built.

| Question | Chosen | Rejected |
|---|---|---|
| When does a dead holder's last insert reach a follower that lacks it? | A reader that saw it within the lease confirms it by CAS: after 0.4 s if a mount or relink waits, otherwise after one renewal interval more. | Only at the fence, 22 to 24 s later. An explicit relink from a killed source would have failed for that long. |
| When may a follower fence? | 2 to 4 s after the expiry. The fenced head keeps the end of its lease, and a takeover waits for that plus the skew. | After the skew too, which leaves a late write longer to land. Or a takeover at once after a fence: `MUTANT_FENCE_PERMITS_TAKEOVER` has two live holders. |
| Does a late stamp shorten the lease? | No. A copy in place would then permit a takeover from a running holder. | The rule of version 1. |
| Who knows whether stamps are reliable? | The holder reads its first mount back, and each head records the result. | A probe in every judge. A holder that ignored stamps could then acknowledge what a judge voids. |
| What does restoring a void snapshot do? | It repeats the batch's puts and drops. | The ordinary restore, which would drop every newer part of those tables. |

A fence and a confirmation keep the write id. A standby therefore keeps its count of one TTL without a
renewal, and still takes over after 20 s, not 25.

## Costs

- A process's first mount sends two more GETs: the stamp probe, and the pool's state.
- A follower that cannot reach its source sees the last insert of a burst only at the source's next
  head write, up to 3 s later. Over a peer connection nothing changes.
- A generation in which a member touches pinned blobs costs it one more head write.

## Wrong guesses

- A holder adopts a new ETag if the head still has its previous write id. The first version applied
  that to mounts too, so a delayed mount replaced a fence of the same epoch. The simulator found it.
- With arrival stamps, a holder whose clock had stood still confirmed a late batch, because only its
  own timer and the stamp were checked. The simulator found that too. The reply's `Date` now counts.
- The first model of a reader's confirmation let the remounting holder void that batch. A verdict must
  depend on the head that it replaces, not only on what the holder remembers.

## Migration

Rewriting only `pool/config` would stop no running member of version 1, which reads it once. Rewriting
`pool/state` stops its collector, but the member ignores a failed poll of the state and holds back the
barrier for ever. So the migration also fences every head, which is safe beside a live holder for the
reason above.

With the release's binaries (TTL 10 s, `s3` profile; a writer under four clients, its standby and a
follower), a new member was live 1.5 s after its start. All three old processes had exited with
`format_version=2 is newer` 11 s after that start. No object was deleted after the migration, and all
132 acknowledged parts were readable.
