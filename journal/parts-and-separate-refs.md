# A directory never changes between a part and separate refs

## Problem

The mount made a new directory one part when it was renamed, synchronized or linked into, and split it again at 1,000 entries or
when it got a staging directory. Both steps changed the refs behind keys that the gateway, the API and followers were using. Seven
open bugs had that cause, and two attempts to repair a step had each been undone for a new bug.

## Options

| Option | Result |
|---|---|
| Split before a gateway write or a rename to `delete_tmp_*` | Tried earlier. A copy got `NoSuchKey`, and a follower `ESTALE`. |
| Repeat a gateway write that has missed a converted key | Tried earlier. It reordered the writes of one key. |
| Convert, but never split | Not built. Every `fsync` of a directory would limit it to 99,999 files, and make it read-only for the gateway. |
| **Only `tmp_*` and the API make a part** | Chosen. A directory that was converted now costs one ref for each file. |

## What replaces the split

| Cause of a split | Now |
|---|---|
| Over 100,000 entries | `ENOSPC` at file 100,000, because a manifest needs one for `.blobpool-metadata`. Each directory counts the files under it, so the check needs no traversal. |
| A staging directory inside the part | `EPERM`, unless the part still has its own staging name: an `fsync` there must not change what its writer may do. |
| A rename to the root | `EXDEV` |
| A write to an API part's ordinary file `.blobpool-metadata` | `EPERM` |
| An object with header fields is moved into the part | It loses them, as in any other part. |

`Tree::split_part()` remains for one caller: a `BACKUP` whose directory is named like a part, at the creation of its lock file.

Stored parts with the tag `implicit` are ordinary parts. Splitting them at the upgrade was rejected, because their readers may use
them through the API, and a split can meet hidden refs. The manual has the commands for a user who needs separate refs.
