# A FUSE mount in the member

## Problem

Through the S3 gateway, ClickHouse has either no replicas (`s3` disk) or no mutations and one ref per
file (`s3_plain_rewritable`). Only a `local` disk gives every statement, so the pool has to look like
one.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Names of ClickHouse's tables in the pool | `d.t`, with the UUID in each ref's attributes. A `.sql` rename rebinds the directory, and renames its refs in the same transaction. | The directory's path, `store/abc/UUID`: follow patterns, promotions and snapshots would need UUIDs, and the definition would be in another table. Moving the directory to `d.t` behind a symlink: RENAME TABLE then races with path walks, and ClickHouse removes only the symlink. |
| What a commit contains | The difference between each dirty node and its ref, at one instant. | A log of operations: each would need its own replay after a lapse, and a part's insert, time change and rename would be three updates instead of one. |
| Order | One commit in flight, which merges every transaction whose uploads are done. | Several commits in flight: the member has one head write in flight anyway, and each would need a condition on its predecessor. |
| File content | A piece table over memory, spool files and stored files. A snapshot is a copy of the table. | One spool file per file: 200 descriptors for a part, and a copy for each link and snapshot. |
| Upload while writing | Numbered scratch files in one `PartWriter`, which the final paths name at the end. It is only an optimization, because the bytes stay until the commit. | One writer per file: a PUT per file. Streaming under the final path: projections are renamed and removed while they are staged. |
| Threads | The file system's own thread reads `/dev/fuse`. | libfuse's thread pool: two thread switches per call, and a blocked thread for each call that waits in an outage. |
| Kernel caches | Names for 1 s, and `ESTALE` for a node that is gone, after which the kernel looks the path up again. This also lets unused parts be unloaded without lookup counts. | Invalidation messages: they take the directory's lock, which a rename holds throughout an outage. |
| Pins for open files | A handle pins only once its ref is dropped. | Pinning every open part: each blob would be touched in the log every second generation. |
| Readers' schemas | The agent sets the content of views. | Pausing the follower at each `.sql` change: ClickHouse activates parts one by one, so a pause gives no exact states. |
| An unmounted directory | Mode 555, and self-referring symlinks for ClickHouse's disks, which stop root too. | The immutable flag, or a read-only tmpfs under the mount: both outlive the member, and make `rm -r` of the parent fail. |

## Wrong guesses

- A staging pattern of `tmp*` would have left a copied directory named `tmp` uncommitted for good. The
  pattern is `tmp_*`, and an idle staging directory is committed after 60 s.
- Committing the deduplication log "with the next commit" is not enough. Another thread's commit can
  take the record without its part, and after a crash ClickHouse discards the retry. The record is held
  until the part's rename.
