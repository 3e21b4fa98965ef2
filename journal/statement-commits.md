# The commits of one statement

## Problem

An `INSERT` with ten materialized views took 11 commits in sequence, and a `DELETE` in 100 parts 102. ClickHouse renames a mutated part under the
table's parts lock, so a `SELECT` waited 3 s meanwhile.

## Mutations

| Option | Result |
|---|---|
| Commit at the `utimensat` before the rename, as for a merge | That call is complete evidence, but it is under the lock too (`MutatePlainMergeTreeTask.cpp`). |
| Defer each rename but the last, because the mutation's entry is durable | After a crash the writer would show deleted rows again, until ClickHouse has repeated the work. Not built. |
| Commit at the close of `checksums.txt` | [It published incomplete parts](bugs/killed_mutation_publishes_incomplete_part.md): a kill closes that file too. |
| The same, after verifying the files that `checksums.txt` lists | The files that were incomplete are the ones that it does not list. |
| **The same, if those files are complete** | ClickHouse's 16 mutation threads share commits, and no rename waits. |

A mutation finishes its data, creates `checksums.txt` and the four unlisted files, writes them in units of 4 KiB, and then closes them (`finalizeMutatedPart`).
So the part is complete if those exist, and none has a multiple of 4 KiB. Otherwise it is committed in its rename, as before. The ref's step marks a complete result, so recovery still
drops one that an earlier release has stored. It also drops one whose source is gone. A part whose every row is deleted is staged as `tmp_empty_*`, and was
taken for a partition statement, with a probe each; it now follows the same rule.

The evidence depends on that order of calls. `test_no_mutation_changes_its_result_after_the_early_commit` checks it for 18 kinds of mutation, and the mount simulator
now flushes the files of a killed process. With `checksums.txt` as the only evidence, 4 of its first 500 seeds recover an incomplete part.

## Materialized views

By default ClickHouse writes, closes and renames one view's part after another, so nothing can share a commit without showing rows that are not durable.
The generated profile now sets `parallel_view_processing = 1`. The source table still comes first, and `max_threads` limits the views that run at once. The setting
also helps the `s3` disk, from about 490 to 270 ms, so the benchmark gives it to both.

## The commit window

The first part of such a group started a commit by itself, and the others waited for two. The window that follows a commit did not help a mutation, whose threads need longer than
that for their next parts. A commit now also waits for the inserts and mutations whose directories were created within two commits' time. With `m` expected and `n` present
callers, it waits for the next arrival at most `m / (m + n)` of a commit, and 80 ms in all.

The rename of an early commit remains a second transaction. No statement waits for it, and it joins the next commit if one begins within 100 ms.

## Figures

The scenarios `views` and `deletes` of `measure_clickhouse.py`, on a writer with a follower and the `s3` profile. One short run each, on 32 cores with a load of 50 to 150, or about 20 for the first
row, so only the counts are reliable. [Performance](../docs/performance.md#one-server) has the final figures.

| | Ten views: p50 ms; head writes | `DELETE` in 100 parts: ms; head writes; slowest `SELECT` ms |
|---|---|---|
| Before | 1,944; 22 | 14,968; 204; 3,039 |
| Early commits, parallel views, and a wait of 30 ms for new inserts | 689; 6.3 | 3,394; 37; 48 |
| And one head write for each commit | 429; 3.0 | 3,509; 21; 39 |
| The same at a lower load, without any wait for expected callers | 273; 2.5 | 3,376; 20; 46 |
| With that wait, for directories of one commit's age | 306; 2.7 | 3,277; 17.5; 47 |
| **Of two commits' age** | 278; 2.3 | 2,348; 16.5; 36 |
| The `s3` disk | 259 to 299 | 3,029 to 5,437; ; 140 to 223 |

In the last three rows of the pool, the wait counted from the first arrival, and not from the latest. For views its gain is within the noise. They now take two commits in sequence, and 800 calls on the mount's one
thread. A mutation is limited by ClickHouse's 16 threads, each of which waits for a commit.
