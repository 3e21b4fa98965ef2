# Reads that must not fail

## Problem

The ClickHouse history check saw a query return zeros for one column, in 1 of 331 kills of a member. The
kernel had failed the column's `pread` with `ENOTCONN`.

To find every such case, a preloaded library failed the n-th and all later `open` and `pread` calls of a
query on a local disk, for each n, on wide and compact parts, with embedded ClickHouse 26.7.2:

| First failing call | Result |
|---|---|
| Any `open` | An error |
| `pread` of marks, or of a compact part's data | An error, "Cannot read all ..." |
| `pread` of a wide part's column, if another file is opened later | An error from that `open` |
| `pread` of the last column of a wide part | **Default values** |

So this build takes every failed read for the end of the file, and only a wide part's reader accepts an
empty column. The error number (`EIO`, `EBADF`, `EAGAIN`, `EMFILE`, `ENOMEM`, `ENOTCONN`) and
`local_filesystem_read_method` (`read`, `pread`, `pread_fake_async`, `pread_threadpool`) make no difference.
An older version of ClickHouse's own `ReadBufferFromFileDescriptor` throws in that place, so the server binary
may be unaffected. It could not be tested, so the mount treats both alike.

## Options

A running mount simply retries. For a dead one, a second process must hold the FUSE connection:

| That process | Why not |
|---|---|
| Never answers the reads | A merge then blocks ClickHouse's shutdown forever. A thread whose request the dead member had already received cannot even be killed, unless the requests are recorded in shared memory, or resent (Linux 6.9). |
| Answers with bytes that fail ClickHouse's checksum | `cp` would store them. |
| Passes the connection to the next member | Inode numbers and uncommitted files would have to survive a crash, and the reads block as above until then. |
| **Kills the processes that have such a file open, and exits** | Chosen. ClickHouse must restart with its member anyway, and its clients get an error at once. It needs no FUSE protocol. |

The member tells the watchdog when a process opens its first such file and closes its last, before it
replies to the open. So no reader is unknown when the member dies, which a scan of `/proc` could not ensure.

The first version covered only a writer's own disk, and its tests used only a writer. A follower, which
reads through `.views`, still returned zeros, also for a missing blob.

A wrong guess: holding the connection "would only delay the error". The delay is enough to end the reader.
