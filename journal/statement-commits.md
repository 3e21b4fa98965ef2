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
now flushes the files of a killed process.

## Materialized views

By default ClickHouse writes, closes and renames one view's part after another, so nothing can share a commit without showing rows that are not durable.
The generated profile now sets `parallel_view_processing = 1`. The source table still comes first, and `max_threads` limits the views that run at once. The setting
also helps the `s3` disk, from 490 to 270 ms, so the benchmark gives it to both.

The first view's part then started a commit by itself. A commit now waits up to 30 ms for the inserts whose directories have just been created.

## Figures

See [the performance page](../docs/performance.md#one-server).
