# Identifying the query of a stalled read

## Problem

A read may [fail only after its query is cancelled](failed-reads.md). The mount knows the thread, and `system.processes` lists
every thread that a query has ever used. Cancelling all those queries [truncated native exports](bugs/outage_truncates_cached_select.md):
if a pipeline has finished, the TCP handler discards its queued blocks and reports success. While it runs, a cancellation is an error.

## Options

| Option | Result |
|---|---|
| Exclude the queries whose read count stays the same across an `EINTR` | The previous design. It never excluded the initiator of a distributed query, or a query with `pread_threadpool`. |
| Cancel only a query whose count grows | Not built. A query can also read cached files, and finish just afterwards. |
| Cancel only a thread's sole candidate | Not built. Any export would make other reads wait, and the reader can be background work. |
| **Ask `system.stack_trace`** | Its signal handler reports the thread's current query. The handler cannot run during the read, so the agent waits until `/proc` shows the signal as pending, and then ends the read with `EINTR`. |

The answer applies to the thread's repetitions of that read. The mount holds the read during the `KILL QUERY`, because the store
could otherwise recover, and the pipeline finish, before it. A read that is not identified waits. A stalled lookup or commit cancels no
`SELECT`: it commits nothing, and reports a failed `open`.

A query that waits for another's load into the uncompressed cache makes no call, so it cannot be identified. Over HTTP it is cancelled as
before, because there the pipeline itself sends the result. While a native `SELECT` uses that cache, the read waits.

A handover that cancels the queries that starve it spares a native `SELECT` whose pipeline is built. No test covers that case.

## Measured

Seconds until the last of N equal queries of one uncached column had failed, with every blob read throttled. Single runs on four shared
cores, under a varying load from other programs.

| | N = 8 | N = 32 | Seconds in `system.stack_trace` at 32 |
|---|---|---|---|
| b924020 | 7.7 | 11.0 | |
| Signal timeout of 250 ms | 9.2 | 20.6 | 7.9 |
| A timeout that doubles while no thread answers | | 66.8 | 51.2 |
| 40 ms | 9.7 | 16.4 | 3.5 |
| **Also cancel an identified query while any read of its page is held** | 8.5 | 16.0 | 1.8 |

A single query failed after 7.1 to 7.3 s. In the last run, the listings of processes took 5.4 s, against 3.3 s for b924020, at a similar count.

A wrong guess: a missed timeout means a lack of CPU time. Mostly the thread's system call made a second request, and another thread had locked the page first.

## Remaining risk

With `local_filesystem_read_prefetch`, a prefetch can be blocked although its query's pipeline has finished. An independent, model-run test sent 96 `SELECT`s with it, over HTTP, TCP and `remote()`, in and after six outages of 6.9 to 9 s. Of those, 63 failed explicitly, and the others were complete; it did not force that interleaving.
