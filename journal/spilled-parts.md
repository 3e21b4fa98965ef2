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
- A ref is dropped after a flush of the journal, and never after `suspend()`. Each attempt has a new name, so one with an unknown outcome is only an unused ref.
- After an outage's timeout the writer no longer waits, as for the upload's backlog, because an engine may ignore a failed write. A full disk then fails the part.

