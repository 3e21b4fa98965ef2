# The CPU time of an upload, and of a cached read

## Problem

The target is 0.7 GB/s per writer core. A profile of `bench/measure_data_path.py one-core` had 38% in
SHA-256, 46% in system calls, nearly all of them `recv` and `sendmsg`, and 5% in CRC-32C. The project's
own code was under 4%.

## Roofline

On an idle AMD EPYC core, in CPU seconds per GB. The target is 1.43.

| Work | Seconds per GB | Source |
|---|---|---|
| SHA-256 of one message | 0.63 | `openssl speed`: 1.58 GB/s |
| Everything else, mostly the kernel's receive and send on loopback | 0.77 | The remainder of the 1.40 measured before the last change below |

So with OpenSSL alone, a writer reaches the target only if it wastes nothing, and only the hash has
room. Its instructions form one dependency chain, which is limited by latency.

## Changes

| Change | Gain by itself | Conditions |
|---|---|---|
| One pool of large buffers for all threads, instead of malloc | Page faults from 38,000-45,000 to 18,000-20,000 per GB; peak memory from 590-630 to 400-440 MiB; 2 to 7% of the CPU time | Three alternating runs at 0.5 GB/s, busy machine |
| A pack's CRC-32C derived from its block checksums, instead of a second pass | CRC-32C from 4.7% to 1.6% of the profile | One profile each, busy machine |
| 1 MiB per crossing to the member's thread instead of 256 KiB, and twice the idle buffers | Four writers at 2.05 GB/s: from 3.76-4.02 to 3.59-3.64 cores | Idle machine, commit 9d879c9 |
| Two chunks hashed at once with interleaved SHA instructions, in batches of two chunks | One core: from 0.66-0.68 to 0.87-0.91 GB/s | Three alternating runs, idle machine, commit a7be14a |

## Ways to hash faster

The best of 200 passes over 2 MiB per message, on a busy machine:

| Method | GB/s |
|---|---|
| OpenSSL | 1.36 |
| SHA instructions, one message | 1.39 |
| **Two messages** | **2.12** |
| Three messages | 2.30 |

A third message gains 8%, and needs three chunks of similar size. Only the compression of whole blocks
is the project's own; OpenSSL does the buffering and padding, and everything on a CPU without the
instructions. OpenSSL's multi-buffer code is not exported, and no package of the ISA-L crypto
library was available. Sixteen AVX-512 lanes were not tried: they need 64 MiB of chunks at once, more than a typical
part has.

## Cached reads

A scan from the disk cache spends 60% of its time in `sendmsg`, 23% in `pread` and 8% in CRC-32C, and
reaches 2.0 GB/s on one core. Only `sendfile` would remove the copies. It cannot serve TLS, and would
send bytes other than the copy that was verified, so it was not built.

| Attempt | Result |
|---|---|
| Verifying each block right after its `pread`, while it is in the CPU cache (commit d9c7c55) | 1.85-2.02 against 1.96-2.02 GB/s: no gain, reverted |
| `MAP_POPULATE` for the buffers of short reads | No difference above the noise of a busy machine; not kept |

## Wrong guesses

- The first figure, 0.43 GB/s, suggested a redesign. Much of it was the machine: with other work on its
  cores, OpenSSL hashed 1.06 GB/s instead of 1.58, and the client and the store shared the writer's core.
- 0.6 GB/s looked like a regression from release 0.1.0's 0.8, but those were different machines. Alternating on
  one, the release reached 0.60 and 0.67, and 787f29f 0.64 and 0.71; on another, 0.49 and 0.52 against 0.54 and 0.57.
- The buffer pool was built for speed. Its main gain is memory.
