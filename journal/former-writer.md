# Statements on a writer that loses its table

## Problem

[Generated scripts](generated-sql.md) found that a writer's ClickHouse answers from its memory for a moment after the pool has moved on.

| Fault | Cause | Seeds |
|---|---|---|
| An acknowledged `FREEZE` lacked a part. | The part had left the mount. ClickHouse lists an absent directory as empty, and copies that. | 50698, 60043, 61466 |
| A query showed a failed `StripeLog` INSERT. | The table keeps the new sizes if it cannot store them. Only followed files were guarded, but a handover refuses writes earlier. | 51055, 51586 |
| A query showed one part of a failed `ATTACH PARTITION`. | ClickHouse activates each part at its rename, and the group commits at the last. | 50400 |
| Blobs stayed after every table was dropped. | The demotion took a part with a pending commit for a sign that the table was writable again. The part was then retained for ever. This is inferred from the logs. | 60906 |

## Choice

An open for reading asks the policy whether the file has bytes that the pool lacks. If so, it fails with `EAGAIN` once the table is not writable. For a part
of an open commit group it first waits for the commit, for at most 7 s.

`SELECT count()` opens no file. In a planned promotion it counted 159 rows of a failed `ATTACH PARTITION` of 300 parts for 0.45 s, and then 0.
A handover therefore lets a statement end once its first part is active, and waits up to 2 s for that. If ClickHouse is paused for longer, or the lease lapses
between those renames, [both writers complete the statement](bugs/paused_writer_counts_failed_attach.md). A Log table counts no failed `INSERT`.

That `EAGAIN` failed queries of Log tables in planned promotions (seeds 502058 and 720000). A Log's directory therefore stays writable for the same 2 s
while a file differs from its size in `sizes.json`. This is derived from the tree, so it survives a resume, and the next `INSERT` fails before its first byte.
A longer `INSERT` waits for the handover's outcome. If it then fails, it may truncate the former writer's own copies of the files, which become readable again.
Only an `INSERT` that outlasts the 2 s and fails at `sizes.json` itself still fails queries until the demotion. Queries of `Set` and `Join` tables open no file.

`FREEZE` fails at the first call after each part's copy, a lookup, if the copy has an empty directory.

## Options

- **Refuse the `mkdir` of a frozen part whose source is absent.** The source can vanish between that call and its listing.
- **Commit each attached part at its rename.** Followers would see half of the statement, and each part would cost a commit.
- **Commit all parts at the first rename, and let recovery attach the rest.** That covers `count()` too. It needs a second kind of recovery,
  and does nothing for `MOVE PARTITION`. ClickHouse chooses each part's name just before its rename, so the refs would need staging names that
  differ from their paths, also for the first part, or followers would show half of the statement. A kill of ClickHouse or a failed rename would have to
  complete the statement, where both now roll it back. Not built.
- **Hide the table behind a row policy that throws.** The agent would create it after the lapse, so a paused server would still answer first.

## Content that a lapse has lost

Only a pin protects a dropped part, and a lapse ends it. A pending commit that needs such a part then fails permanently, which ended the member.
The policy now withdraws the statement in the tree, and the commit includes the transaction that drops its refs. An `UNDROP` returns to
`metadata_dropped`, a frozen part is discarded, and both statements fail with `EROFS`. An `UNDROP` whose commit is in flight waits for an outage
to end, because after an error ClickHouse would remove the files of the committed table.

Any other copy of a lost part, as in `ATTACH PARTITION FROM`, still ends the member. Its restart recovers as from a kill.

| Option | Why it lost |
|---|---|
| Reject the table's pending updates, as after a takeover | The table stays writable. ClickHouse would remove the sources of a rejected merge. |
| Omit only the lost ref | Followers would show half of a statement, and a `REPLACE PARTITION` would lose the old rows. |

## Tables of local databases

Seeds 50638 and 51158 leaked a table that `CREATE OR REPLACE` had dropped before a restart. ClickHouse looks for unfinished drops before it loads the user's
databases, and so only on the pool's disk. The agent removes such a table if `metadata_dropped` on another disk has its UUID. Its absence from
`system.tables` is no evidence: that also holds for a detached database, and after the loss of the local disk.

## Dropped tables on other disks

A table with `disk = 'default'` kept its files for ever if the server restarted within 8 minutes of its `DROP`. In a local database the cause is the one above.
In a pooled one, `metadata_dropped` ended with the mount. The dropped definition of a local table is now a ref of `.mount.MEMBER`, so ClickHouse resumes the drop.
For a local database, the agent attaches and drops a `Null` table with the same UUID.

| Option | Why it lost |
|---|---|
| Enable ClickHouse's cleanup of unused directories | It would also remove the databases that the pool's configuration hides. |
| The agent removes the directories itself | It may lack the permission, and the objects of an `s3` disk would stay. |
