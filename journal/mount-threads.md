# The mount's threads, and FUSE passthrough

## Problem

The kernel copies a write's bytes on the thread that reads the request. One thread read every request, and took
0.7 CPU s per written GB, which limits a mount to 1.4 GB/s on any number of cores. The target is 3 GB/s beside
1.5 GB/s of reads, so that thread may take 0.33 s/GB.

## Receiving on several threads

- **Four threads read the device during a burst of large writes.** A burst begins when a request is queued after the copy
  of one above 128 KiB, and ends 4 ms after the last such request. Otherwise the mount's thread reads, so a
  load of small calls, or one writer, has no additional thread switch.
- **Every request still runs on the mount's thread, in the kernel's order.** A `close` does not wait for its RELEASE,
  so a later `rename` could overtake it, and the commits would not be a prefix of the changes. A request waits for the
  reads that overlapped its own, [except those of other files' writes](sustained-writes.md), and those are sorted by their IDs. The tree and the journal need no lock.
- **A large write goes from its slot to the disk.** The mount's thread used to copy those under 896 KiB again. This
  change was not measured by itself, and the benchmark's writes of 1 MiB do not show it.

`bench/measure_mount.py throughput --scale 0.2`, three alternating runs on 32 cores with a load average above 200 from
other work. The rates, 0.2 to 0.5 GB/s, say nothing there. The figures are CPU seconds per written GB, with 0.5 GB of reads.

| | Mount's thread | Member |
|---|---|---|
| One receiving thread | 0.93, 0.68, 0.71 | 6.2, 4.2, 3.8 |
| Four | 0.44, 0.23, 0.30 | 5.9, 3.0, 3.5 |
| Four, and read passthrough | 0.39, 0.24, 0.25 | 5.0, 3.0, 3.2 |

The target of 1.0 s/GB is missed. In a profile, the disk threads have 33% of the member's time (one write, and verified
reads for the hash, the PUT and the client), the workers 26%, the sockets 16%, the receivers 13% and the mount's thread 9%.

## Passthrough: built, and rejected

Commit 64a698b passes through the reads of complete, verified cache files above 64 KiB. A second prototype passed
through a sealed `memfd` copy of the file. One thread read 100 fresh files of 6 MiB, three times on the same busy machine:

| | FUSE reads | Cache file | Sealed copy |
|---|---|---|---|
| First read, member's CPU s/GB | 0.9 to 1.2 | 0.17 to 0.30 | 1.1 to 1.6 |
| First read, GB/s | 0.5 to 0.6 | 1.4 to 3.3 | 0.3 to 0.5 |
| Second read, GB/s | 1.8 to 2.6 | 4.4 to 6.7 | 0.4 to 0.7 |
| A later `open`, read of 64 KiB and `close`, µs | 72 to 96 | 254 to 413 | over 10,000 |
| The cache file is damaged after the `open` | correct bytes | **wrong bytes** | correct bytes |

The kernel reads a backing file without the member, which cannot revoke it. So damage after the verification is served,
a slow disk cannot be bypassed, and a disk's `EIO` reaches ClickHouse, which can [take it for default values](failed-reads.md).
A cache disk may cost time but never an answer, so the mount uses no passthrough, and needs no privilege for its speed.
An open also costs more, and an inode with a backing file cannot be opened for writing through the member.

## Rejected without building

| Option | Reason |
|---|---|
| Write passthrough | The member would have no checksum of the written bytes, and would not learn of a failed write, which must fail the part's rename. |
| fs-verity on cache files | It turns damage into `EIO`, which ClickHouse must not see. |
| `mlock` of a verified backing file | It excludes the disk only until the member is killed, while the client's descriptor outlasts that. Each open would verify the whole file. |
| Always receiving on other threads | A part's load is 38 small calls, and each would take one more thread switch. |
| A cloned device for each thread | Closing a clone aborts its requests, which prevents a [resume](mount-resume.md). |

## Wrong guess

A toy daemon had suggested that passthrough saves nine tenths of a read's CPU. It saves three quarters, because the
first open verifies the file, and at most a sixth of a writer's total.
