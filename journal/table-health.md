# The state of each table

The status page named a degraded member and its worst table. It did not show which other tables were stale, who writes them, or
what the requests cost. A pool has up to 10,000 tables on 24 members, and an idle member must not pay for a page that nobody has open.

## Collecting the states

| Option | Result |
|---|---|
| Each member samples its tables into its status | Not built. Every member would visit every table several times a second, for nobody. |
| The browser asks each member | Not built. It needs CORS, and a route from the browser to every member. |
| Each member returns all its tables | Not built. That is 240,000 entries for each poll. |
| **Two rounds of peer calls** | Chosen. Each member first returns its counts and its worst tables. The asking member ranks them with the catalog, and then gets the rows that it will show from everyone. |

The catalog supplies the names, so a table appears even if its writer is dead and nobody follows it. A dropped table keeps its name there for
some minutes, and is shown as `empty` meanwhile. `TableInfo` has the writers, because `get_table_access()` takes one hop to the member's thread for each table.

A first version reported a replica as `loading` whenever it had no view. A reload that waits for a query has none either, so the
most common cause of a stale table looked like a start. Any replica that is over 5 s behind is now `stale`.

## Metrics

A label for each table gives 240,000 series. Counts by writer and state alone name no table. The member exports both: the counts, and its
100 worst tables. Healthy tables tie, and are ordered by name, so their series do not change between scrapes.

## Dollars

The scheduler counts attempts by operation, and the emulator uses the same two prices. A system test compares both counts.
The page derives each member's rates from the totals in its polls, so no member keeps a window. An open page reads
every head in each poll, and its own GETs are part of the figures.

## The request counts and the store's

The test that compares them failed intermittently in CI, and in most runs with a short timeout. At its start, the S3 client repeats one or two refused PUTs with an
[unquoted ETag](store-quirks.md), below the scheduler's counter. The test had passed whenever the member sent as many further PUTs between its two reads.
It now takes that offset once, and compares only readings between which the member's counts are unchanged. It passed 400 of 400 runs under load. Those PUTs stay uncounted.
