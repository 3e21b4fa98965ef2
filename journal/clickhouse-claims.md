# How ClickHouse claims names, and whether one catalog object suffices

## The problem

Two writers could both acknowledge `CREATE TABLE IF NOT EXISTS`, and every reader then
[hid the table and left the load balancer](bugs/name_conflict_fails_every_reader.md). The catalog decides who writes a name, so
the mount had to ask it, once for each statement, and never for an insert or a local table.

## Where the claim is

Every `CREATE`, `RENAME`, `EXCHANGE`, `UNDROP` and `CREATE OR REPLACE` ends by renaming a `.sql` file, and ClickHouse undoes the statement
if that fails. `WriterChecks::claim_names()` claims there.

- The first rename of a compound `RENAME` claims the targets of all pairs, and `RENAME DATABASE` those of all tables. A taken name
  then refuses the whole statement.
- ClickHouse holds the database's mutex during the rename, so concurrent statements would claim one after another. A `CREATE` therefore
  begins its claim at the `fsync` of its temporary file. The gain of that alone was not measured.
- An `ALTER` and an `EXCHANGE` claim nothing, because the member has a definition under the name.

Two guesses were wrong. The early claim was first made for every definition; a follower whose view was then refused kept the name
from its writer for the 10 s of a reservation. And a dropped table's name now moves to whoever asks, so a follower could re-create the
source of another member's materialized view, whose inserts skipped the view. The mount now refuses that name.

## Local tables

A local table's definition was the ref `d.t/table.sql`, which followers received and ignored.

| Option | Result |
|---|---|
| A catalog entry of kind `local` | A `Memory` table on one server refuses the pooled `CREATE` on another, and needs the catalog. Rejected. |
| The same ref without an entry | Commits, relinks, moves and the table's access would each need an exception, and two such refs still conflict on a reader. Not built. |
| The ref `d/t.sql` in `.mount.MEMBER` | Chosen. The core has no special case. |

The choice has a price: code that found a local table by its pool name no longer does. A promotion or restore now checks the private
table for the name. The replay of a statement in doubt was overlooked, and detached the local table until that was fixed too. A table that an `ALTER` has made local has parts in the
pool, and keeps its name and its entry. The mount moves the definitions of format version 2 at its start.

## Measurements

`scripts/python bench/measure_catalog.py`: four writers and 64 concurrent clients, on the emulator's `s3` profile. Each figure is one
run on four cores of a loaded machine, so the counts are more reliable than the times.

| First parts of new tables | Catalog PUTs | Of those, lost races | GETs | Seconds | p50, p99, maximum (ms) | Object |
|---|---|---|---|---|---|---|
| 0 to 5,000 | 1,151 | 667 | 696 | 44.7 | 511, 1,429, 1,855 | 40 KB |
| 5,020 to 10,000 | 1,439 | 902 | 949 | 63.1 | 694, 2,323, 2,828 | 78 KB |
| 20 more at 5,000, one client | 40 | 20 | 20 | 7.5 | 372, 540, 553 | |
| 20 more at 10,000, one client | 40 | 20 | 20 | 8.4 | 426, 530, 534 | |

The latencies include the part's commit. The single client alternates between the writers, which is the worst case: each finds its cached
version stale, and needs a PUT, a GET and a PUT.

With `--clickhouse --tables 5000`, four ClickHouse servers ran 5,000 `CREATE TABLE` statements in 391 s, beside other tests on those cores: 4,109 PUTs,
of which 2,003 lost their race, and 2,105 GETs. No statement failed. The latencies were 4.6, 11.3 and 26.2 s for 64 clients, and 0.6 s at p50 for one. ClickHouse
commits the definitions of a database one at a time, so a request carried only 2.4 claims. The previous release was not timed.

| Failover of a killed writer | Seconds, with the 1.5 s timeout | The successor's requests | Its round trips | Catalog GETs and PUTs |
|---|---|---|---|---|
| 30 tables | 2.47 | 32 | 25 | 2 and 2 |
| 1,255 tables | 2.31 | 41 | 25 | 2 and 2 |
| 1,255 ClickHouse tables, to a member without a ClickHouse | 2.70 | 91 | 25 | 6 and 2 |

A round trip is a link in the longest chain of requests that follow each other, the polls during the timeout included. Four idle members
made no request for the catalog in 30 s, and 24 others each. A pool of 100 members was not measured.

## One object suffices for 10,000 names

It has 8 bytes for each of these names, which share a prefix, and the time of a single update grew by 15% from 5,000 names. There is no
retry storm: 50 to 60% of the PUTs lose their race, but a member has one in flight, which carries every waiting claim, so a table costs less
than 0.3 PUTs through the API, and 0.8 through ClickHouse. The object allows about 10 successful updates a second for the whole pool. Sharding it would help only if many members
each created tables one at a time.
