# Replacing a table under running queries

A follower [reloads](clickhouse-followers.md) a table by attaching it under a scratch name and exchanging the two. Beside
mutations, 0.4% of a reader's queries then ignored their row policy.

`DatabaseAtomic::renameTable` changes the name inside the table object, which running queries hold. The planner reads that
name for row policies, `additional_table_filters` and `_table`, long after the query has resolved it. With
`WHERE (SELECT sleep(3)) = 0` every reload or drop gave the wrong answer, and so it did for a recursive CTE.

## Options

Those without figures were judged from ClickHouse's source.

| Option | Result |
|---|---|
| DETACH or DROP, which keep the old object's name, and then RENAME the new table in | No statement does both under the database's mutex. In the gap queries fail, and a `Merge` table silently lacks the rows. |
| A stable `Alias`, `Merge` table or view in front of the versions | The first two need grants on the hidden table. All change the engine and `system.parts`, and a promoted table needs the real name. |
| The same row policies on the scratch name | Filters and `_table` stay wrong, and the agent needs access management. |
| Only refreshes | A refresh activates parts one by one, and never reloads the definition or the mutations. It now covers mutated parts, but cannot cover an ALTER or a promotion. |
| Hold the EXCHANGE until no query can observe it | Chosen. |

## The barrier

ClickHouse renames the definition's file first, under the database's mutex. The mount holds that call, so no query can
resolve the table. The agent reads `system.processes` until each earlier query is harmless:

| Harmless because | Evidence |
|---|---|
| It has ended | |
| It executes its plan | `QueryPipelineBuildMicroseconds`, which only the outermost SELECT counts. It does not suffice for a recursive CTE, `loop()`, or an INSERT whose materialized view joins the table. |
| It cannot reach the table | Its text lacks the name, and the names of the views, functions, forwarding tables and tables with policies that lead there. ClickHouse matches each `Merge` pattern against the tables' names. |
| It waits for its first lookup | It has no table lock, and has the call stack of a probe. |

Otherwise the mount fails the call, which has no effect, and the agent tries again. So a timeout only postpones. The hold
lasts at most twice the age of the oldest conflicting query, up to a limit; a query older than that is awaited without
a hold. The limit is half the time that the table has waited, between 1 and 5 s. With a fixed 1 s, seven clients that planned for 1.3 to 1.9 s
kept their table stale. Queries that each plan for over 5 s, and always overlap, still do, and health names one.

The probes calibrate the comparison. Two make the first lookup from different callers, and their common frames are
those to compare. A third takes the mutex elsewhere. Unless it differs at least two frames earlier, no query is cleared.
In a build with other stacks or counters, reloads are thus slower, and not unsafe. Only the embedded 26.7.2 was tested.

## Cost

The writer repeats an ALTER as soon as the reader shows the last one, which is the worst case for queries. Clients run
queries on 30 rows in a closed loop. These are single runs of 15 s, on 32 cores with a load average of 70 to 125.

| Clients | | Wrong answers | Reload lag p50 / max, ms | Query p50 / p99, ms |
|---|---|---|---|---|
| None | Release 0.2.0 | | 39 / 80 | |
| | Barrier | | 42 / 460 | |
| 8 on the table, a view and `Merge` tables | Release 0.2.0 | 87 of 6,935 | 54 / 120 | 16 / 37 |
| | Barrier | 0 of 4,272 | 218 / 1,270 | 19 / 175 |
| 16 on a self-join | Release 0.2.0 | 77 of 10,088 | 67 / 140 | 22 / 53 |
| | Barrier | 0 of 6,832 | 263 / 2,050 | 24 / 337 |
| 6 with a scalar subquery of 300 ms | Barrier | 0 of 262 | 330 / 2,090 | 342 / 556 |

A later run of 60 s was slower: lags of up to 738 / 5,160 ms and a query p99 of 490 ms for the short queries, with no wrong answer in 19,157.

## A server without CPU time

A reader had a fifth of a core, three clients, and six Log tables that each needed a reload at all times. It was ready in 35 and 43% of
two runs of 40 s, and its answers were up to 8.7 s old. A third of the barrier's time went to the listing of views and functions, which takes 60 ms of CPU
time, and a quarter to failed holds.

| Change | Result |
|---|---|
| Rejected: list the views beside the holds whenever a table waits | More listings: the median lag rose from 0.7 to 1.1 s, with more CPU time than above. A short queue now starts its listing late. |
| No listing of queries before a hold unless a long one is known; the views, functions and policies are listed concurrently; the growing limit | Ready in 88 and 92%, and answers up to 6.9 s old. They were not timed apart. |

The lag is two rounds of reloads, so with even less CPU time `/readyz?read` keeps failing.

## Wrong guesses

- **A query without a table lock holds no table.** ClickHouse looks a table up by name, and again by UUID. The second
  lookup takes the object and then waits for the mutex. One of the first three test runs lost a row policy that way.
- **`system.query_log` tells when planning has ended.** It should on a server, but the embedded build has none.
- **One counter per query does.** The lazy load of a dictionary adds its own counters to the query that caused it.
- **Fixed holds suffice: two listings for a planning query, and 1 s for others.** The first is too short for overlapping
  subqueries. The second stalled a database whenever the awaited query needed the mutex itself.
- **A `Merge`, `Alias`, `Buffer` or `Distributed` table may as well reach every table.** A SELECT of a Log table waits for
  that table's lock during its planning. Through a `Merge` table, it postponed all reloads and promotions of its server for over
  30 s. Reading the engines' arguments raises the listing from 32 to 50 ms with 500 tables. `merge()` still reaches every table.
  The lock was saturated because each INSERT waited for two probes and two commits. Its first save of `sizes.json` now waits for
  neither: 55 to 220 ms instead of 270 to 450 ms on the `s3` profile, in four inserts each.
- **Column grants break like row policies.** With the barrier disabled, none of 800 queries beside 40 reloads got a wrong
  decision, nor did one that slept in its planning.
- **No query names a scratch table.** A user with `SELECT ON *.*` could, and read revoked columns there. The agent now creates
  a row policy that throws; `USING 0` would turn a fault of the barrier into an empty answer. The embedded build accepts the statement but has no
  storage for it, so the harness defines the same filter in `users.xml` to test it.
