# The SQL endpoint

## Problem

A fleet was 24 separate servers to a client. It had to know each table's writer, a follower answered an INSERT with an error that
looked permanent, and 60 of 60 immediate reads on a reader were stale. Forwarding inside ClickHouse cannot keep a table's name: a follower
refuses the INSERT before any materialized view runs.

Unless a figure is given, the options below were compared by reasoning, and only the chosen one was built.

## Never sending a write twice

A streamed body cannot be replayed, so a server must accept a statement before its first byte is sent.

| Option | Result |
|---|---|
| Send, and repeat with a deduplication token | In a Python model without a window, 28 of 401 inserts were duplicated. A new token also breaks the client's own retries. |
| Send, and let the peer decline in its reply | It works only for a body that fits in memory, so large ones need a second mechanism. |
| Ask first, over the peer channel, for a ticket (chosen) | One more round trip between members. The ticket also authenticates the client's address, and lets a promotion and a shutdown count the statements that are on their way. |

The catalog is only a hint: a member admits a write only while it holds the lease and writes the table. So the cached copy needs no
invalidation, and an insert reads the catalog only after a refusal.

## Read your writes

The API's `min_position` does not suffice. At the acknowledgement a part is still `tmp_insert_*`, and its rename is deferred.

| Option | Result |
|---|---|
| Ask the member's sources | It misses a writer that is followed through a relay, and a replaced writer that is dead stays a source for ever. |
| Ask all writers in the catalog | A GET for each read, and a writer that the member does not follow can never be awaited. |
| Ask the writers of the member's own tables, and repeat until that set is stable (chosen) | Normally no request to the store. A writer answers under its lease, so its log has either the write or the handover. |
| Only the writers of the tables in the statement | Views, dictionaries and `Merge` tables hide them. Not built, so one missing writer delays every consistent read. |

The first version asked only the writers of known tables and the connected sources. Two of its own tests then failed once in CI: a reader that had started
before its writer did not know that member for up to 3 s. A round now reads the pool's state if a rule can gain a source, and the head of each source that is not connected.
That costs a GET with a rule such as `writer-*`, and after a failover until the former writer returns or is dropped.

## Sessions

clickhouse-connect sends a `session_id` by default, so refusing every write in a session would refuse that client. The endpoint
refuses the statements that give a session state instead. The same client compresses the text of an INSERT together with its rows, so the
endpoint decodes the start of a body.

## Host restrictions

ClickHouse sees the member, on loopback, and its packages allow the user `default` from there without a password.

| Option | Result |
|---|---|
| Generate `auth_use_forwarded_address` | Whoever reaches ClickHouse's own port could then claim any address. |
| Require that setting, and probe for it | ClickHouse can restart without it between a probe and a request. |
| Connect from 127.77.0.1, which no ordinary rule names | Built, and a wrong guess: its test logged in as a user who is restricted to 127.0.0.1. ClickHouse takes every loopback address for localhost. |
| Let ClickHouse name the user, and compare the address with `system.users` (chosen) | It fails closed without configuration. Two more queries for each remote client every 2 s. `SHOW CREATE USER` would be one, but needs a grant even for oneself. |

## Not built

The member's reason in a refusal of the mount; consistent reads for native clients;
cancellation of a query when its client disconnects before the reply; inserts into a `Distributed` table on the receiving server.
