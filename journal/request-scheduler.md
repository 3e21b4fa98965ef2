# The request scheduler

## Problem

Through 40 s of a degraded store no lease may lapse. After 40 s of an absent one, the worst of 24
members must serve a write and a read within 3 s, and meanwhile the fleet may attempt at most twice its
normal 255 requests/s. Clients retry, so a storm also leaves a backlog of about 4,000 reads and 1,300
inserts (2.7 GB), which competes with the first new request.

## Method

- *Model*: `tests/unit/scheduler/storm_test.cc`. 24 schedulers share the in-process emulator in virtual
  time, with one seed. Its recovery time is the end of the last call of the backlog. Differences under
  0.3 s, and the renewal gap under 80% 503s (9 to 16 s), are noise.
- *Fleet*: `bench/measure_recovery.py`, on real processes. The figures here are single runs on 9 cores of a
  busy machine, often beside other runs. The final ones are in [the runs of 0.2.0](runs-of-0.2.0.md).

## The first design

Each class has one pool of credits, which a success refills with a gain and a failure halves. One
mechanism is then the rate limit, the concurrency limit and the retry budget, and its growth is clocked by
replies, not by a timer. A fixed rate limit with exponential backoff was not built: the wait after an
outage would be as long as the last backoff.

| Fault found in the model | Change | Commit |
|---|---|---|
| A full queue served only calls that were about to expire: 443 requests/s into a stalled store | No attempt in a call's last 0.7 s: 146 requests/s | `2006e46` |
| At 20 MB/s, duplicates of overdue requests doubled the traffic, and no large transfer completed | A duplicate that loses delays later ones fourfold | `5b66fa5` |
| With 3 s of latency, large transfers ran one at a time | A late transfer that is as fast as a lone one earns byte credits | `5b66fa5` |

That design (`3facaf7`) passed the model, and missed the target on the fleet: 4.3 s after total 503s even
though the clients gave up after 5 s, 14.2 s after a stall, and 17.7 s after the rate limit (4.2 s with the
cores to itself). The members were live within 1 to 4 s. The rest was the new request's wait behind the
backlog.

## What each change gains

Each row removes one change from the scheduler of `fd61056`, in the model.

| Without | Storm | Figure | Without | With |
|---|---|---|---|---|
| 16 credits for every class at the first success after 24 failures | total 503 | recovery | 1.12 s | 0.60 s |
| | refused connections | recovery | 1.06 s | 0.63 s |
| Fourfold growth after 8 successes in a row | 150 requests/s | recovery | 1.44 s | 0.99 s |
| | 80% 503 | recovery | 1.81 s | 1.35 s |
| LIFO order once the oldest call has used half of its timeout | 3 MB/s | successful reads | 0/s | 12/s |
| | 150 requests/s | recovery | 1.44 s | 0.99 s |
| A late small transfer returns half a credit, and stops the refill | 3 MB/s | longest renewal gap | 11.1 s | 7.2 s |
| | | successful reads | 0/s | 12/s |
| Metadata refill of 4/s and retries within 200 ms, for 2/s and 400 ms | total 503 | recovery | 0.81 s | 0.60 s |
| | | attempts | 170/s | 217/s |
| Stall probes every 250 ms, for 400 ms | stall | recovery | 0.51 s | 0.52 s |
| | | attempts | 153/s | 188/s |

The last change shows no gain with this seed. It is kept because the interval bounds the worst case.
Together, and with MD5 switched off in the emulator, they took the fleet from 14.2 s to 2.2 s after a stall,
and to 1.4 s after total 503s with the whole backlog.

## Whether the recovery triggers overlap

Three triggers besides the end of a stall raise the limits, and the table above had one seed. Each was
turned off in the model for seeds 1 to 20 (`BLOBPOOL_STORM_VARIANT`, `BLOBPOOL_STORM_SEED`). Recovery in
seconds, median / worst:

| Storm | All | No growth after 8 successes | No credits after 24 failures | No credits after 12 successes |
|---|---|---|---|---|
| 150 requests/s | 0.84 / 1.05 | 0.92 / 1.40 | 0.83 / 1.05 | 1.15 / 1.40 |
| 80% 503 | 0.87 / 1.16 | 0.89 / 1.45 | 0.88 / 0.95 | 1.25 / 1.40 |
| total 503 | 0.66 / 0.80 | 0.66 / 0.80 | 0.84 / 0.97 | 0.66 / 0.80 |
| refused connections | 0.59 / 0.68 | 0.59 / 0.68 | 0.80 / 0.89 | 0.59 / 0.68 |
| 20 MB/s, large transfers | 1.29 / 1.44 | 1.63 / 1.71 | 1.29 / 1.44 | 1.30 / 1.44 |

The guess was that one is redundant. Each gains 0.2 to 0.4 s in some storm, so all stay. Under 80% 503s the
model's longest renewal gap passes 15 s in 3 of the 20 seeds; it resends more slowly than a member does.

## Starvation by a slow operation

With 1 s added to head PUTs alone, each was overdue while GETs were timely, which looked like congestion.
The metadata class fell to one credit, its refill stopped, and head writes, which skipped the queue, took
that credit for ever. Three changes remove the kind:

- Each operation of a class has its own credits, which made the priority queue unnecessary.
- A late attempt is congested only if it is 1.3 times as slow as a lone one. The risk was a link of 3 MB/s,
  where lone attempts are slow too: its renewal gap is 7.7 / 8.0 s with and without the rule.
- A congested limiter keeps a quarter of its refill, so one attempt that hangs blocks no other.

## Other changes

| Symptom on the fleet | Cause | Change |
|---|---|---|
| Three leases lapsed *after* a bandwidth storm at 1.4 GB/s, on saturated cores | The HTTP server accepted one connection per turn of an event loop that also moved bodies. Every timeout and hedge opens a connection, so the emulator's accept queue grew to many seconds. Members use the same server. | A thread that only accepts. No lapse since. |
| After 80% 503s, uploads stayed at 10/s per writer for 6 s | Large uploads held their class's few credits for a second each, and each overdue one halved the rest | Separate credits for transfers over 512 KiB: 60/s after 2 s |
| The smallest lease margin under 80% 503s was 9 s | A resend every 260 ms, latency included, gives 58 attempts in a lease. By calculation, one storm in 1,400 lapses some lease. | Resends within 150 ms: 80 attempts, and one storm in 200,000 |
| With half of the peer calls failing, a burst took 1.42 times the requests | Each failure led to a read of the source's head, twice a second at most | The first such read waits until 300 ms after the last reply: 1.20 times, on 8 cores instead of 16 |
| With four writers, the first write after 80% 503s took up to 3.7 s, and one sent 0.4 s later took 0.2 to 1.2 s | Uploads grew from one credit more slowly than retries arrived, so LIFO order kept the write behind them | 12 successes in a row, in any classes, give every class 16 credits (`03cf058`): 0.3 to 0.8 s |

## The benchmark's own bottleneck

On 8-core virtual machines, where a new page is slow, the same code needed 6.6 to 12.0 s after an outage.
Members logged stalls *after* it: the emulator's two threads were receiving the backlog, and a one-byte GET
waited behind it for over 0.7 s. S3 does not couple its clients like that. Recovery in seconds:

| Step | Stall | Stall with restarts | Refused connections | 80% 503s |
|---|---|---|---|---|
| 2 emulator threads | 8.4, 8.6, 9.0 | 6.6, 10.6, 12.0 | 6.9, 7.3, 10.9 | 9.1, 9.6, 10.9 |
| 8 threads | 7.2 | 11.2 | | |
| 64 threads | 1.1 | 9.7 | | 3.6 |
| 256 threads | 1.3 | 2.3 | | |
| 256 threads and `03cf058` | 1.5, 1.5, 1.5 | 1.6, 1.8, 4.8 | 4.6, 4.8, 5.1 | 2.9, 3.3, 4.0 |
| The emulator closes its listener instead of restarting from a disk, and only small transfers get the 16 credits (`60777f2`) | 1.3, 1.3, 3.4 | 1.5, 1.7, 2.0 | 0.9, 1.2, 1.6 | 2.7, 2.7, 3.6 |

What `60777f2` gains by itself is within the noise. After 80% 503s the writers hold full upload buffers, and
the cores are saturated at once.

## The mmap lock

Recovery from a stall still took 1.5 to 6.7 s, although every member was live within 1.6 s. A trace of every
attempt showed two latencies at the same moment: 0.1 s, and 1 to 2 s. The slow requests had a new connection,
or a body over 128 KiB. Samples of `/proc/PID/task/*/wchan` then found the emulator's accept thread in
`mprotect` for 1.4 s of 5.

Both kinds need the process's mmap lock for writing: glibc grows a heap with `mprotect`, and the buffer pool
mapped each buffer. The likely holders are the threads that receive the backlog, whose page faults inside `recv`
take that lock for reading, and which are preempted with it. Members and the emulator share this code.

| Step | Stall, s | 80% 503s, s |
|---|---|---|
| dc9db10 | 1.6, 1.7, 3.3, 3.6 | 2.5, 3.5 |
| No parallel commits beside a backlog; every compare-and-swap on the reserved connections; the emulator's small blocks from mimalloc | 3.1, 4.2, 4.6, 5.6 | 1.8, 3.2 |
| The buffer pool maps regions of 1 GiB, and evicts with `MADV_DONTNEED`; no second retraction | 1.3 to 2.0, in 7 runs | 1.3 to 2.4, in 6 runs |

Each run had its own machine of 8 cores. The second row was the first run on its machines, when new pages are
slowest, so it shows no loss. The changes within a row were not timed separately.

Over TLS, 80% 503s then still took 2.3 to 4.9 s, and 40 to 60% of the emulator's threads waited for a mutex. So TLS
records moved from glibc's heaps to the buffer pool, and the HTTP server destroys a session outside its lock.

The final comparison gives both programs the new emulator, which by then also kept no part's bytes. Four
machines per column ran both programs, two in each order. Seconds:

| Members | Stall | Strict | 80% 503s | Strict |
|---|---|---|---|---|
| dc9db10 | 1.0, 1.1, 1.3, 1.3 | 1.1, 1.7, 1.9, 3.0 | 1.6, 1.9, 2.1, 2.1 | 3.6, 3.8, 4.5, 6.8 |
| f24a4de | 1.2, 1.4, 1.6, 2.0 | 1.1, 1.2, 1.3, 2.3 | 1.3, 1.5, 1.5, 2.1 | 3.0, 3.4, 4.6, 5.0 |

So the gain is the emulator's, and that of the members' changes is within the noise. On a machine that was
busy with other work, the new members were slower in 8 of 12 pairs, and took up to 7.1 s against 4.1.

The strict 80% 503s still miss the target. The emulator's threads then wait for its own read-write lock and
mutexes, and for OpenSSL's random generator, which each thread seeds at its first handshake. With 32 threads
instead of 256, four runs took 3.0 to 4.7 s, against 3.5 to 4.6 in nine. Not built: a request that waits for a
new connection could take one that becomes idle meanwhile.

## Rejected

| Option | Why |
|---|---|
| LIFO as soon as a queue is 1 s old | Not built. A client with a fixed number of threads would get timeouts where FIFO gives it only latency. |
| A run of successes in one class raises every class's limit | Not built. S3 throttles PUTs and GETs separately, so successful reads would feed failing uploads. |
| A second failure in a row cuts the unused credits to those in flight | In the model, the renewal gap at 3 MB/s fell only from 7.2 to 6.6 s, and reads fell from 12/s to 9/s. |
| Clients that give up after 5 s, in the benchmark | It hides the backlog, which was the real cost. It remains only at 2 GB/s, where the backlog would be 80 GB. |

## Wrong guesses

- A write that took 10 s after 80% 503s looked like a wait for credits. Separating large transfers fixed the
  upload rate, and the write still took 10.8 s. Most of it was the emulator's two threads.
- The slow recoveries looked like saturated cores, because the cores were saturated. The slow requests were blocked.
- The lapses looked like TCP memory pressure from hundreds of blocked uploads. The kernel had counted 2 s of it.
- Refused inserts looked like a cause of CPU load, through bodies sent in vain. The client already stops
  at an early reply.
