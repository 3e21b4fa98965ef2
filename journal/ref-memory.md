# The memory and time of a large namespace

The target is a cold load of 2.7 million refs in 10 s, 1,000 requests and 300 bytes per ref. Requests
were never a problem: about 100. Memory was: `bench/measure_cold_load.py` first showed 472 to 1,052
resident bytes per ref, and a new follower of the same refs peaked at 2,718 MiB, above the 2 GiB
limit. All runs shared the machine with builds, so the times are noisy. The memory is not.

| Step | Commit | Refs | Load | Bytes per ref | Peak of a new follower |
|---|---|---|---|---|---|
| B-tree of `std::string` and `Ref`, with a collector in the process | | 2.1 M | 3.7 to 5.8 s | 472 to 1,052 | 2,718 MiB |
| Resynchronize in steps of whole tables | 3facaf7 | 2.1 M | | | 1,826 MiB |
| `std::map`, names copied instead of moved, no collector | ef08f1c | 2.7 M | 7.1 to 7.3 s | 330 to 339 | 2,434 MiB |
| One packed allocation per part | 3bce608 | 2.1 M | 7.5 to 7.7 s | 321 to 334 | 2,052 MiB |
| Bounded decoding, and memory released afterwards | ece7e28 | 2.7 M | 9.2 to 9.7 s | 207 to 212 | 1,312 MiB |
| Apply the log to the checkpoint, instead of merging the two | 462d94c | 2.7 M | 5.7 to 6.2 s | 209 to 220 | 1,591 MiB |

## Wrong guesses

- *The table is the problem.* Packing it took a ref from 270 to 186 live bytes, and resident memory
  hardly moved. `malloc_stats` showed 185 MB in use, and 263 MB in the arenas of eight workers that
  had each decoded shards.
- *`malloc_trim` returns that.* It does not shrink the top of a thread's arena. Only the trim threshold
  does, and glibc raises that threshold to twice the largest freed block.
- *A B-tree is compact.* With 192-byte entries its nodes hold three, and it takes more than `std::map`.
  With the 8-byte packed entries it is compact again.

The three parts of the fifth step, on 977,000 refs:

| Change | Bytes per ref | Peak |
|---|---|---|
| None | 412 | 644 MiB |
| Fixed `malloc` thresholds | 378 | 573 MiB |
| Also at most 3 decoded objects, instead of 32 | 345 | 449 MiB |
| Also unmap the buffer pool's idle buffers after the load | 234 | 429 MiB |

jemalloc was tried through `LD_PRELOAD`, crashed at startup, and was not pursued: the library must
also behave under the allocator of a program that embeds it.

## Left alone

A new follower relinks about 75,000 refs a second, so 2.7 million take 36 s. Its profile is flat:
each ref is loaded, compared, queued, encoded and folded into a checkpoint. It happens once per member.
