# Repacking

## Problem

A blob is deleted as a whole. Shared packs and in-place reuse therefore keep dead bytes stored, and the
target is 1.1 stored bytes per unique live byte. `bench/measure_data_path.py` showed that four of six
workloads miss it. "Copied" is the bytes that repacking uploads, per live byte.

| Scenario | Without repacking | With | Copied |
|---|---|---|---|
| `merges`: heavy-tailed parts, half replaced | 1.00 | 1.00 | 0 |
| `mutations`: one column of each part rewritten | 1.03 | 1.03 | 0 |
| `shared-files`: half of the files reused, the originals dropped | 1.22 | 1.05 | 0.11 to 0.12 |
| `small-part-merges`: Zipf tables of 44 KB parts | 1.33 | 1.03 to 1.05 | 0.38 to 0.71 |
| `gateway-objects`: a fifth survive | 3.25 | 1.05 | 0.89 to 1.24 |
| `burst-survivors`: a tenth survive | 7.85 | 1.03 to 1.06 | 1.8 to 2.2 |

Copying exceeds 1, presumably because the grace window of 2 s lets repacking begin while the drops are still going
on. In an earlier run of `burst-survivors`, 0.96 was copied after the last drop, with 16 PUTs.

## Options

| Option | Result |
|---|---|
| No shared packs | 1.01 for small parts, at 8 to 60 times the PUTs in a burst ([shared packs](shared-packs.md)). No help for reused chunks. |
| Smaller packs | 1.19 instead of 1.22 for reused files, at 1.5 times the PUTs ([sizes](pack-and-chunk-sizes.md)). |
| **The origin copies the part, and relocates its ref** | The table above. |

These were rejected on paper.

- *Swap by a drop and a new put.* The put has a new version, so it would survive a follower's
  concurrent drop of the old one, and resurrect the part. It would also appear in the change feed, and
  change which of two conflicting refs is visible.
- *The collector copies, and publishes a map of manifests.* It would cover the replicas of dropped
  members, but puts all copying on one process, and a member that is down for two generations loses
  the evidence for the map.
- *A table from blobs to manifests in the index.* It would save each origin one GET per ref after a
  restart, but every round would pay for it, in pools that never repack too.

## Design

- A relocation keeps the ref's version, so drops and version vectors work unchanged. Manifests are
  ordered by their id, which begins with the generation, and a replica takes the greater. That needs no
  counter in the ref. `spec/relocation.pml` shows that a diamond needs the order, and that a follower's
  drop must name its own manifest, or the collector's counts go wrong.
- The trigger is the dead space of the whole pool, not of one blob. A threshold per blob that guarantees
  1.1 would copy up to ten bytes to free one, in pools that meet the target anyway. The totals are in
  `pool/state`, so a pool below the limit makes no request.
- The index counts a chunk once per manifest that uses it. That understates the dead space of a blob
  that several manifests share, but it is exactly what copying each of them would upload.
- Repacked parts share packs only with each other, because they have proved long-lived.
- Refs that a member has taken from another origin are marked. At first they were not repacked, nor
  were the replicas of a dropped origin, because twenty holders would store twenty copies. After a
  promotion that left 80 MiB stored for 9.5 MiB live. Now holders take turns in the order of their
  registration, and pass their relocations on. Taking turns by generation needs no message, but 24
  members would take two hours; identical packs from all holders would depend on timing.

## Erasure

Dropped bytes must leave within a stated time, however few they are.

| Question | Option | Verdict |
|---|---|---|
| Which blobs have a dead byte? | Referenced bytes below the size | Wrong: two manifests that share one chunk hide a dead one. |
| | A flag that a drop sets | A full round loses it, and a mutation would flag every blob of its part. |
| | **Count the manifests that lie in the blob, or use all of it** | Linear, so incremental and full rounds agree. It fits in the unused half of the size field. |
| When? | After the daily full round | The least copying, but one missed pass costs a day. |
| | **12 generations after the first dead byte** | One rewrite of a pack per hour at most. Merges remove most small parts sooner. |
| How does a cache find dropped chunks? | Expire idle entries | Evicts live data. |
| | Probe each cached blob | Up to 160,000 GETs per member and pass. |
| | **Tag each entry with its manifest, and scan the refs** | No request. A relocated part loses its entries unless it is read again first. |

Repacking every partly used blob would give each user of a shared chunk its own copy. Such a chunk
moves to a blob of its own instead, which all users reference whole, so it never moves again.

A benchmark that counted the stored bytes after 14 rounds then gave 1.17 to 1.26 per live byte in some runs, and a leak
was suspected. Counted after every round, `mutations` stays at 1.028 until generation 13, peaks at 1.259 in
generation 17, and is 1.000 from generation 20: the count fell between the erasure's copying and its deletes.
Spreading the copies cannot keep such a burst below 1.1. An old blob stays for three generations, so copying a quarter
of the pool would take 11 generations more, and the worst case is the whole pool. The erasure's deadline has priority.

## What failed

The first version copied only the chunks of the selected blobs, and deduplicated them. One simulator
seed in 2,000 never converged: a relocation turns the old manifest into dead space, which made a small
blob sparse, so the part was repacked again in every second generation. Parts that reused each other's
new blobs could do the same. Now a blob that would become sparse is copied at once, and repacking does
not deduplicate. In 1,500 seeds, the most relocations of one ref fell from 19 to 2.

## Limits

- A holder that is down or unreachable while the others repack makes its own copy later.
- The simulator relocates refs in about a fifth of its seeds, but no read in it met a deleted blob of
  a relocated ref, even with delays of 20 to 50 s. `RepackTest.OpenReaderOutlivesTheOldBlobs` covers that.
