# Renames that wait

## Problem

`lock_rename()` takes the superblock's `s_vfs_rename_mutex` if the two directories differ, and then both directories' locks.
It holds them while FUSE waits for the reply, and the wait for the mutex cannot be interrupted. The kernel's patches of 2023 and later
all show that function unchanged in this respect, and we observed it on 7.3; no 6.x kernel was run.

ClickHouse moves a definition to another directory in each `DROP`, and the agent does in each reload. Two of these renames can take long:

| Rename | Waits for |
|---|---|
| Of a `DROP` that [has no safe error](failed-reads.md#definitions-in-doubt) | The store, without a limit |
| Of a reload | [The queries](table-replacement.md) that could see it, for up to 8 s |

Every other such rename then waited with its database's mutex, where the mount could neither see nor fail it.

## Options

| Option | Result |
|---|---|
| Fail the first rename | ClickHouse has shut its tables down by then. Rejected earlier. |
| Probe the store in an earlier call | It costs a head write, and an outage can still begin during the rename. Not built. |
| A second mount for followed definitions | It separates reloads from `DROP`, but not two `DROP`s. Not built. |
| Reply at once, and hold the thread's next call | After the last rename of a statement there may be none. Not built. |
| **Reply `ESTALE`, and wait in the repetition's first lookup** | Chosen. |

After `ESTALE`, `renameat2` releases its locks and starts again, once, with `LOOKUP_REVAL`. It revalidates each directory of the path before
it takes a lock, so the mount can wait there for any time. It then shows that thread the two entries as they were, and answers
the second rename with the first one's result. A record in the journal carries this across a restart of the member.

## Limits

- A call that is already the repetition cannot be suspended, so the mount journals which threads have got `ESTALE`.
- A directory has one dentry, which another thread's lookup would move. So only files are suspended. The renames of parts fail after 7 s.
- So does an ordinary `DROP TABLE`. It keeps the mutex for that time, because the record of a definition in doubt relies on the
  directory's lock. The renames behind it are then overdue at once.
