# The catalog

## Problem

A table's writer was derived from history: the origins in its version vector, mapped through a list of handovers of patterns
([the earlier design](promotion.md)). Each log had its own part of that list, and any member could drop any ref. So a promotion had
to search every member's state for drops that it would replicate, and for handovers that were still in flight. By keyword,
174 of 515 recorded bugs concerned ownership (model-labelled), and four that lost data or gave wrong answers were still open.

The options below were compared by reasoning, and only the chosen ones were built. `spec/handover.pml` checks the result:
1,110,247 states without an error, and all nine mutants fail.

## Where the catalog is, and how members learn of it

| Option | Result |
|---|---|
| Inside `pool/state` | Every member would read all entries every 3 s, and claims would contend with the collector. |
| Its own object, read when a follower meets an unknown table | The catalog is the present, and a log is the past. A follower that replays the drop of a table whose entry is gone would keep its parts. |
| Its own object as the arbiter, with copies in the logs (chosen) | Entries arrive in order with the refs. An insert into an existing table, and an idle member, make no request for it. A damaged catalog prevents only claims and moves. |

A move can concern a member that no log reaches, as after the loss of the old writer. So `pool/state`, which members poll anyway,
has the revision of the last move.

## Moves

| Question | Options | Choice |
|---|---|---|
| Who records the move? | The new writer always: a refusal of the old writer's engine, or an unreachable holder, would leave a move to cancel. | A live old writer, after its checks and its drain. A refusal then has no effect, and no move is ever cancelled. |
| A dead old writer | Record, then fence: a paused successor could move the tables of a writer that has returned. | Fence, record, then fence with the release. That is one more GET and PUT of the head than a single fence. |
| A second move of a name | Wait for the first: a dead new writer would block every failover. | It takes the first over, with its old writers. A new writer writes only after its own compare-and-swap, so it has nothing that the next one needs. |
| The new writer's state | Attach the old writer's runs, and make followers replace theirs. | The existing merge of observed-remove sets. Since only a writer drops its refs, the merge equals a replacement, and a follower that is current does no work for each part. |

The first version recorded the move inside the fence that appended the release. The new writer's acceptance starts as soon as it
knows of the move, and fenced the same head, so one of the two always lost.

## Later tables

A reader with `--follow db1` must get the tables that `db2` creates after it has replaced `db1`, but not those that `db2` had before.
A pattern with exclusions was the old answer, and excluded a dropped table's name for ever. Now the claim of a new name adds links
from the members that the claimer has succeeded.

A changed filter costs a comparison of whole states, which a thousand `CREATE TABLE` statements must not cause. A link that is
made with its entry precedes every ref of the table in the source's log, so it does not change the filter's checksum. Any other does.

## First inserts

The API's p99 at 2 GB/s rose from 425 ms to 1 s after the catalog was added. `blobpool bench small --rate 60 --duration 10s`, with four writers of 1,000 tables each,
isolates the cause. Each figure is the p50 / p99 in ms of one run on a busy machine.

| Build | New tables | With `--prefill` |
|---|---|---|
| b924020 | 220 / 372 | 215 / 394 |
| The catalog | 378 / 1,337 | 213 / 420 |
| And witnesses | 263 / 2,196 | 103 / 227 |

A claim costs more than its one PUT, because the writers' compare-and-swaps of one object conflict, and each conflict adds a delay, a GET and a PUT.
With 8 inserts a second for each writer, for 10 s, in one run each on a busy machine:

| Writers | First inserts | Their p50 / p99, ms | Later inserts, ms | PUTs; GETs of `pool/`, with the polls of its state |
|---|---|---|---|---|
| 1 | 54 | 220 / 439 | 103 / 188 | 46; 13 |
| 4 | 228 | 324 / 1,003 | 86 / 158 | 260; 179 |

Nothing was tried against it. A writer that has just had a conflict could read first, and save the PUT of its stale copy.

## Unused names

| Option | Result |
|---|---|
| Remove the entry with the table's last part | A table that is often empty would pay two PUTs each time, and a promotion would pass on no idempotency key for it. |
| A lease on each claim | A timer would decide who may write. |
| Release in the log, then remove if the epoch is unchanged (chosen) | The holder does it after 10 to 20 minutes, or when another member asks. Without a holder, the other member fences. A timer only decides when it is tried. |

A fresh claim is not released for 10 s. Otherwise two members that create one table at once could each take the other's.

## Names or namespace ids

Follow rules use names, and a former writer must be refused even if it is created again, so entries have names. One id for each
name, recorded at each mount, keeps a re-created member from inheriting a writer's role. An id in each entry would need the same
comparison in every check.

## Replicas that are no longer followed

They must be removable, but a dropped replica would be missing after a later promotion, and the writer would replicate the drop.

| Option | Result |
|---|---|
| The writer gives new versions to the refs that others drop | Every promotion would compare all parts. |
| Forget the versions of single parts | A version vector cannot have holes. |
| Drop the whole table, and forget its vector (chosen) | Followers ignore the transaction, and a comparison finds no evidence of a drop. A member that has written the table cannot do it. |

## Testing

The simulator's default mix promotes in about one seed of seven, and 4,000 seeds of the first version passed. With eight times as many
promotions in every seed, about 20,000 seeds found three faults of the product, each with a record in `bugs/`: a returning writer that skipped its
successor's release, equal checksums of different filters, and an old claim that a re-created member copied from a log. Wrong guess: that a filter's
checksum only has to identify its changes over time. Cursors are also inherited between members by that checksum.
