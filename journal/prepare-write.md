# A prepare write before each commit write

## Problem

With [one head write per batch](verdicts.md), a late batch and an acknowledged one can leave the same bucket. The
verdict used `Last-Modified` and the `Date` of reads to tell them apart, and was wrong in both directions:
[an acknowledged write was void](bugs/restamped_head_voids_acknowledged_write.md), and
[a late one counted](bugs/late_write_of_dead_holder_is_visible.md).

## Decision

A batch is written twice. The prepare write is void by default. The commit write is kept by default, and is sent only after the
prepare write has landed within the lease. No verdict on a new head depends on a clock any more, so the stamp probe and
the evidence of absence are deleted.

| Option | Result |
|---|---|
| One write, never void without its holder's answer | Loses no acknowledged write, and costs nothing. But every late write of a dead holder counts. Not built. |
| Two writes, of which the second is final | Readers would need no holder, wait or confirmation. But a commit write that lands after the lapse then becomes visible although its holder runs and has never acknowledged it, which one write had prevented. The properties of `spec/verdict.pml` refute it: see `MUTANT_IGNORE_ANSWER_OF_HOLDER` and `MUTANT_SHOW_UNCONFIRMED_BATCH`. Not built. |
| **Two writes, of which the second stays unconfirmed** | Chosen. A commit write has the form of an earlier release's only write, so the format version stays. |
| The commit write of one batch prepares the next | Would save half the writes under load. The next batch would have to build on a state that no reader may see. Not built. |

## What no protocol can exclude

`WITNESS_LATE_COMMIT_OF_TIMELY_BATCH_IS_KEPT` is this counterexample:

1. The prepare write lands in time, and the holder sends the commit write.
2. The holder dies, and its lease ends.
3. The commit write lands before any fence.
4. The judge finds the same bucket as after an acknowledged commit, and must keep the batch.

A third write only moves the case: some write is the first after which a judge without evidence keeps the batch, and that
write can be late. So a transaction that was stored in time and never acknowledged can still first appear after the
lapse, as it always could after a lost reply. A follower's fence closes the window 2 to 4 s after the lapse.

One write with exact stamps voided the late last write of a dead holder. That evidence is what lost acknowledged writes, so
it does not apply to a commit write.

## Heads of earlier releases

Their last batch was not prepared, so it keeps the verdict by stamp and its void snapshot, until the first mount or fence
by this release. Keeping all such batches would show writes that the release had hidden as late.

An earlier release that shares the pool ignores `is_prepare`, and may keep a prepared batch, which no client was told had failed for
certain. `has_unreliable_stamps` prevents it from voiding a commit write by its stamp. A prepare write lacks that flag: with it, an
independent, model-run test found that such a release kept a late prepare write. If its reader confirms a prepared batch,
the commit write keeps that confirmation.

## Costs

One client inserted new parts of 44 KB through the API, on the emulator's `s3` profile. The two builds alternated, three runs each.
The machine was loaded (a load average of 60 to 360 on 32 cores). Each head write of such a client is hedged, and so takes two PUTs.

| Figure | One write | Two writes |
|---|---|---|
| 50 inserts, open loop, one every 400 ms: p50, ms | 78, 77, 80 | 156, 138, 150 |
| p90 | 124, 122, 145 | 203, 194, 200 |
| 100 inserts, closed loop: p50, ms | 82, 72, 72 | 149, 151, 148 |
| p90 | 118, 109, 109 | 210, 212, 212 |
| PUTs per insert; those of the head | 3.0; 2.0 | 5.0; 4.0 |
| GETs per insert | 0.14 to 0.24 | 0.32 to 0.48 |

Without hedges a commit with one blob takes 3 PUTs instead of 2 (`RequestCountTest`). Renewals are unchanged.
A commit's timeout is 20 s instead of 10 s while the store applies head writes, however slowly.
The manual compares [the fleet at 2 GB/s](../docs/performance.md#the-api-at-2-gbs) with 91f9ec8, for all fixes together.
It also compares [ClickHouse's insert rates](../docs/performance.md#one-server).

## A wrong guess

`FailoverTest.RestartWithinTheTakeoverTimeoutMovesNoTable` began to fail, although a mount takes no prepare write. It restarted the writer at a
new address 600 ms before the timeout, which is about what a mount takes. Of 300 seeds for the latencies, 126 passed with one write and
112 with two. It now restarts at the same address, and a second test mounts at another address within the timeout.
