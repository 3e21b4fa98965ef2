# Which readers a load balancer uses

## Problem

`/readyz?read` failed if any table was 5 s behind. Every reader gets the same changes, so the reload of one large table, or one name
with two writers, removed all readers at once, for every table. But the check also has to
[exclude a reader that was cut off](bugs/readyz_accepts_stale_tables.md).

## Options

| Option | Result |
|---|---|
| Ignore a table whose update makes progress | That was the earlier bug: after a lapse, 175 of 200 tables were 10 s behind on a ready server. |
| Ignore every cause that concerns one table | A reader that lacks a function would serve that table's old state for ever, beside current readers. |
| Let the readers take turns | They would need to coordinate, and the last of 20 would be 20 reloads behind. Not built. |
| **Ignore only the causes that are known to be shared; let the load balancer decide the others** | Chosen. |

| Cause | `read=TABLE` | `read` | `read&allow_stale_tables` |
|---|---|---|---|
| The table's load, if it was not stale at the start | 503 | 200 | 200 |
| Two writers of its name; its queries fail | 503 | 200 | 200 |
| A query that delays the reload, a damaged part, a failed `ATTACH`, a backlog | 503 | 503 | 200 |
| A local table of its name; the member is behind its sources | 503 | 503 | 503 |

A reader cannot know whether the third row is shared. The load balancer does: it uses the last check only while no reader passes the second.

A load's time is subtracted from the lag until the changes from that time are loaded too. Otherwise the check would fail just after
each long reload. The first load of a new reader, and one after a lapse, start with a stale table, so they count in full.

An outage of the store still fails every reader. It cannot tell that from its own partition, in which the others are current.
