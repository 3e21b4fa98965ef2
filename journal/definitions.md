# A closed set of ClickHouse definitions

## Problem

Release 0.2.0 searched a definition for a few substrings and accepted everything else. `promote`
reported success for a tiered table with half of its rows, and for an encrypted one with none. A table in an
`Ordinary` database was silently not followed. The generated `<merge_tree>` element also applied to
local tables, where `old_parts_lifetime = 0` loses data in a power failure, and its list of system
logs stopped any server that gave one of them an `<engine>`.

## Choice

One function, `classify_definition`, reads a `.sql` file and answers pool, local or refused. The
mount calls it at the rename that ends `CREATE`, `ATTACH` and `ALTER`, and the agent on the stored text.

| Question | Options | Choice |
|---|---|---|
| Unknown settings | A list of the harmful ones; a list of the known ones | The known ones: 350 of ClickHouse 26.7's 354. A harmful setting of a later version is then refused. A test creates a table with all of them. |
| Which disks a policy has | Ask ClickHouse; refuse every other policy; look for the table's directory | The directory. ClickHouse creates it on each disk before it writes the definition, and a writer need not have an agent. |
| `Kafka`, `S3`, `MySQL` | Pooled; local | Local. They need named collections and credentials that another server may lack, and two consumers would split a queue. `Kafka` was [pooled later](sql-endpoint.md#kafka). |
| A database that ended with the mount | A UUID derived from its name; refuse a definition in an unknown directory | Refuse. A derived UUID collides after `RENAME DATABASE`, and ClickHouse chooses that of `default`. |

## Settings

ClickHouse has no MergeTree defaults per disk, so each global setting was replaced.

| Setting | Replacement |
|---|---|
| `fsync_part_directory` | The `close` of `checksums.txt`, which also precedes the parts lock. Only that file is opened without `noflush`. |
| `max_suspicious_broken_parts` | The mount refuses the rename to `detached/broken-on-start_*`. |
| `old_parts_lifetime`, `cleanup_delay_period` | A covered part loses its ref in the covering commit. Its blobs stay pinned for 8 minutes. |
| `search_orphaned_parts_disks` | Set per table on followers. A writer's load looks at each view disk, which [the kernel answers](failover.md#the-promotion-of-250-tables). |

Adding the settings to the stored definition was rejected: ClickHouse does not read a new table's
file until its next start, and `CREATE TABLE ... AS` would copy them to local tables.

## System logs

They take the default storage policy, and no element covers all of them.

| Option | Result |
|---|---|
| A fixed list | Incomplete, and fatal with `<engine>` |
| All in the member's private table | Correct. The packaged logs flush every 7.5 s, which is an estimated 5 PUTs a second on each server. |
| A symlink from each log's directory to the state directory | Not built. ClickHouse would need access to that path, and cannot remove a table through a symlink. |
| Read the server's own configuration | Chosen. A log that it cannot redirect falls back to the private table. |

The embedded build writes no system log, so the tests run the statements that the server would.

## Statements on a follower

We ran 36 statements on each of 16 kinds of followed table. Besides `SYSTEM STOP` and `DETACH`, which act on one server, these succeeded.

| Statement | Result |
|---|---|
| `DROP DICTIONARY` | Now refused. ClickHouse has unloaded the dictionary by then, so the agent reloads a table after any refused `DROP`. |
| `TRUNCATE` of a materialized view | Open. A follower's view has `TO`, for which ClickHouse does nothing and makes no file call. A view with an inner table cannot be exchanged across databases. An `Alias` would fail the statement, but its readers would need grants on the inner table. |

The `CREATE` of a materialized view in a local `Atomic` or `Memory` database makes no call on the pool's disk either (by `strace`),
so it cannot be refused. If the agent detached such a view, its target would stay as stale, and inserts would skip it after a promotion.

## Wrong guesses

- A refused `ALTER ... MODIFY SETTING storage_policy` was expected to have no effect. ClickHouse
  keeps the new policy in memory, and the next insert went to the local disk. The statement is
  now accepted, and makes the table local.
- A refused `TimeSeries` table or window view left its inner tables. They are now refused by name.
- `RENAME TABLE` into a local database was expected to fail. It succeeded once the mount had
  recreated that database's directory, which ClickHouse does not read on this disk.
- A table of a local Atomic database cannot be refused at `CREATE`, because the mount never sees its
  definition. Its rows on the pool's disk are in the private table, and stay there if the local disk is lost.
