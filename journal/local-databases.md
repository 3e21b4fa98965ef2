# Every definition passes through the mount

## Problem

A materialized view runs only on the server that writes its source. The mount enforces that when it receives the view's
`.sql` file. A database with `disk = 'default'` or `ENGINE = Memory` sends it no file, so the agent searched for such
views every 5 s, detached them behind guards, and attached them at a promotion. The old writer asked ClickHouse for a
listing at each handover, and skipped the check after 60 s. Six open bugs came from this, two of which lost rows, and
two were caused by the detachment itself.

## Options

The mount cannot refuse a view in such a database, but it receives the database's own definition.

| Option | Result |
|---|---|
| Keep the audit | Rows are skipped until it runs, and a detached view ignores `DROP VIEW IF EXISTS`. |
| No local databases | `File`, `EmbeddedRocksDB`, tiered and encrypted tables would have no database. |
| A second disk name with the path of `blobpool` | Not built. ClickHouse searches every disk for a table's parts, and removes a dropped table from each. |
| A marker such as the database's comment | Not built. `ALTER DATABASE` could change it. |
| A second disk in a subdirectory of `blobpool` | Chosen. The mount already stores such files in `.mount.MEMBER`, so the tables' directories and their commits are unchanged. |

## Consequences

| Question | Choice |
|---|---|
| A promotion of a local view's source | The plan reads the view from the old writer's private table, and leaves the source there, as for a local view in a pooled database. It used to move if ClickHouse was down, and the view then skipped every later row. |
| A table that needs a followed one at its load | A mask with the table's own UUID, so that `DETACH` and `ATTACH` can replace it without registering a UUID. Showing the table as permanently detached would be shorter, but a `Buffer` table discards the rows for an absent destination. |
| Existing databases | They open. `clickhouse-upgrade` copies their definitions, and replaces the database's own in one rename. It needs a stopped ClickHouse, because `RENAME TABLE` cannot move a definition to another disk. |
| A handover before that upgrade | Refused if ClickHouse answers, with any status. Refusing it always would disable failover. |
| DDL in an outage | `DROP TABLE` first waited for the store, without a reply. It now uses the replay of [definitions in doubt](failed-reads.md#definitions-in-doubt), as `CREATE`, `RENAME` and `EXCHANGE` do. `ALTER` waits, because it would need a reload. |
| Window views | Refused, as in a pooled database. Inserts run them too, and only ClickHouse's listing covered them. |
| `information_schema` | It accepts a view, and has no definition to refuse. The audit remains, and only reports. |

Speed was not measured. DDL in a local database now waits for one commit.
