# Parts that are larger than the state disk

## Problem

A part stayed in the spool until its commit, because a lapse can lose its uploaded blobs. `statfs` therefore reported the state
disk, and ClickHouse [never started](bugs/mutation_of_large_part_never_starts.md) a merge or mutation above it.

## Options

| Option | Result |
|---|---|
| Punch holes behind the upload, and rely on its pin | Not built. A pin ends with its epoch, so each lapse or restart would fail a merge of hours. Reads would need a path to packs without a manifest. |
| Journal the packs' evidence, and pin them again | Not built. It changes the rules of evidence, and still fails after two generations. |
| Commit the bytes and drop the ref at once | Not built. It needs no cleanup, but an open dropped part survives a lapse only for a grace window. |
| **Commit the bytes as a hidden ref, and keep it while an extent names it** | Chosen. No protocol or format changes: these are ordinary commits, and the extents are those of a stored file. |

## Design

- A spill finishes the part's current upload, so what has been streamed is not sent again. The writer continues into new spool files.
- A spill of a file links its stored prefix, so the file stays one stored extent, and the previous ref is dropped. Each manifest repeats the
  chunks of the files that are still growing: 150 GB in spills of 1 GiB write about 300 MB of manifests (computed).
- Files are cut wherever they end. Whole chunks would leave up to 4 MiB of each of a thousand columns on the disk. The price is that the content hash
  depends on the spills, as a Log table's does on its appends, and that each spill adds a chunk for each growing file, out of a part's 1,048,576.
- A file with holes or overwritten ranges spills only its new extents, concatenated, and its commit copies it once. Spilling the whole
  file would copy it in every spill.
- Extents are replaced by their source and range, not by their offset in the file. Sources are immutable, so a write or truncation during a spill needs no case of its own.
- The refs were first in the member's private table, where [followers kept them](bugs/follower_keeps_spill_of_lost_writer.md). They now have a table that is not followed.
- A ref is dropped after a flush of the journal, and never after `suspend()`. Each attempt has a new name, so one with an unknown outcome is only an unused ref.
- After an outage's timeout the writer no longer waits, as for the upload's backlog, because an engine may ignore a failed write. A full disk then fails the part.

## Measurements

One run each, on four shared cores of a loaded machine, with a state disk of 2 GiB and `--memory-limit 512MiB`. A Python loop wrote 150 GB in calls
of 1 MiB, to its files in rotation. The blocks were equal, so the store kept few bytes, and the time says little about uploads.

| Files | The disk's peak | The member's peak memory | Time |
|---|---|---|---|
| 10 | 1,024 MiB | 177 MiB at 147 GB | 251 s for those |
| 100 | 1,022 MiB | 219 MiB | 246 s, and 0.9 s for the rename |

Memory grows by about 0.7 MiB for each GB, probably because each spill builds a whole manifest; it was not profiled. So a part of
several hundred GB needs [more than a small limit](bugs/large_manifest_exceeds_memory_limit.md).

On a disk of 128 MiB, three tables of 200 columns, 400 MB and a projection each were inserted, merged and mutated at once. A merge of 800 MB waited
through 25 s of failed PUTs, and completed.

## Wrong guess

The first tests of a lapse also passed if every ref was dropped at once, because the outage began before the next drop. They now wait for it.
