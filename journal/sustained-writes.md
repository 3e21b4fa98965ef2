# Sustained inserts with their merges

## Problem

A writer must take 500 MB/s and merge it three times; the target is 700. With 100 columns it took 300 to 390, on 13 of 32 cores.

All runs are `measure_sql.py --readers 0 --clients 24 --tables 8 --ttl 15`, of 13 to 16 s after a warm-up of 10 to 18 s, on a quiet virtual machine of
32 AMD EPYC cores, with every directory in memory. In such a window the inserted rate varies by 30% with the merges' backlog, so the tables show
the uploaded MB/s, which includes the merges. 700 MB/s at 2.7 merges per row would upload about 2,200. Each figure is one run. The first run on a fresh
machine, marked *, is about a quarter slower.

## Where the threads wait

The clients insert whenever at most 16 merges are pending, so the merges set the rate, and the inserts come in bursts of 24. Of the 29 threads of
ClickHouse that are busy on average:

| State | Threads | For one call |
|---|---|---|
| Running | 6.9 | |
| In a `write`, without its CPU time | 8 | 3.8 ms, of which 1.2 ms are inside the member |
| In `open`, `stat` and other calls (the remainder) | 8 | 1.1 ms, against 0.1 ms on an idle mount |
| Waiting for the last PUTs and the commit | 5.9 | 0.65 s for an insert |

The mount gets 14,000 calls a second, and its thread takes 34 µs for each, so it runs for 47 to 59% of the time. The profile is flat: the journal has 9%,
replies 14%, the device 7%, allocation 6%. **At the target, those calls alone would need all of that thread.** A burst of 24 inserts has 20,000 calls, behind which every merge queues.
That explains the figures with 16 merge threads. It does not explain why 32 add so little, while the thread stays at 53%.

## Changes

| Change | Figure | Without | With |
|---|---|---|---|
| A call does not wait for the copy of another file's write, and a new part's write reads no `/proc` file; measured together | Uploaded MB/s | 737*, 799, 841 | 728*, 928, 963, 1,120, 1,177 |
| A burst may use the byte credits that earlier ones have proven | An insert's wait for its PUTs and commit, s | 0.72*, 0.88, 0.78 | 0.66, 0.63, 0.64, 0.65 |
| | Uploaded MB/s | 799; 963 | 841; 928, 1,120 |
| The benchmark's emulator computes no MD5, and has 256 threads, for every storage | Its cores | 2.4, 2.5, 3.6* | 1.0, 1.0, 1.9 |
| | Uploaded MB/s | 753*, 962, 983 | 833, 958, 972 |

The last two rows are from another machine, on which the unchanged member was faster. 728 and 1,177 are from a third and a later build, with eight receivers. So the first change's gain is between nothing and a quarter.

The receivers used to hold each request until every overlapping read of the device had ended, because one might be an earlier RELEASE. The kernel copies a
request's header first, so they now look at it.

The byte limiter kept at most 256 MiB of unused credits, so each burst began with a slow start. The cost is that a store which loses its bandwidth can receive one
whole burst before that is detected.

**All of them together gain nothing over the release.** In three alternating runs of 20 s, b924020 uploaded 779, 990 and 919 MB/s, and 967f333a 789, 898 and 900.
They inserted 354, 375 and 375 against 228, 342 and 336 MB/s. The latter runs waited longer for their host's CPUs, so a loss of a tenth is possible, but not shown.

## Tried, without a clear gain

The unchanged figure is 928 to 1,177.

| Experiment | Uploaded MB/s | Remark |
|---|---|---|
| The mount's thread polls during a burst | 1,127 | Its wait for a core falls from 10% to 2%. |
| Two receivers poll too | 1,158 | 1.4 more cores |
| The same, and the mount's thread writes every reply; no slot's pages are freed | 1,023 | |
| Only the slots' pages stay, and a burst lasts 20 ms | 1,014 | |
| No receivers | 1,039 | The least CPU, 3.65 s/GB against 4.2 to 5.3, but the thread is at 77%. |
| The kernel does not cache written parts | 680 | The merges wait for reads. |
| Packs of 12 MiB | 1,126 | $0.75 per TB against $0.49 |
| A merge waits for its upload, but not for its commit | 972 | |
| 32 merge threads | 1,207 | Every call takes longer. |

## Compact young parts: not a default

| | Default | `min_level_for_wide_part = 1` | `min_bytes_for_wide_part` = 256 MiB |
|---|---|---|---|
| Uploaded MB/s, before the changes above | 833, 958, 972 | 1,023 | 1,228 |
| After them | 928 to 1,177 | 1,169 | |
| Insert p50, s | 2.1 to 3.0 | 1.5, 1.7 | 1.7 |
| Calls on the mount per second | 13,000 to 16,000 | 10,000 | 6,300 |
| Cold scan of one column of six new parts: MB; GETs | 3.6; 6 | 35; 114 | |
| Of ten columns | 36; 60 | 367; 152 | |

The scans ran twice on a busy machine, and took 4 to 8 times as long. ClickHouse's configuration can also not limit the setting to the pool's tables.

## Not built

- **Passthrough of writes** removes the writes, but not the other calls, which are five sixths. A merge would then read its sources through the member, as in the run with 680 MB/s.
- **Answering more calls on the receivers**, as for [a part's load](part-loads.md): the lookup before each `create`, and the `getattr`, `open` and `release` of a merge's sources, are half of the calls.

## The member's CPU

It takes 4.2 to 5.3 s per uploaded GB there, and 3.4 to 3.7 on an Intel machine. In a profile of the latter, the disk threads have 40%, the workers (SHA-256) 22%, the receivers 13%,
the mount's thread 13% and the sockets 10%. Two fifths of the disk threads' time are the two reads of each byte from `tmpfs`, and a quarter allocates its pages.

## Wrong guesses

- One of the emulator's threads was at 95%, in MD5. Removing that changed no rate.
- The [order of the commits](commit-order.md) does not matter here, because inserts and merges upload before their transactions.
- These machines wake an idle core slowly, and a call takes four wakeups. Polling removed two, and gained nothing.
