# An emulator of several processes

## Problem

On separate machines, SQL ingest stopped at 240 MB/s, the link of the one emulator. The target needs 8 GB/s of PUTs and
about 300 GB in the bucket. Bytes and memory are the limits, not requests: 8 GB/s is at most 2,000 PUTs a second.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Forward each request to its key's owner | Every body crosses the network twice, and is received, sent and received again by the emulator's machines. |
| Bodies stay in the receiver; metadata is sharded by key | Listings, batch deletes and copies need a second, distributed implementation. `max_count`, rates and the partitions' limits still need one authority, so each request takes two messages. |
| Bodies stay in the receiver; one coordinator has all metadata | One message per request, and the code of the single process decides everything. The coordinator bounds the request rate. |

## Details that decide equivalence

- The header is forwarded before the body is read, so stamps and conflicts count from the request's arrival.
- The coordinator keeps the pieces of a GET until the data process has read them, so an overwrite cannot fail a read.
- `Date` comes from the coordinator, whose clock also stamps `Last-Modified`.
- The coordinator serves no client, so no upload shares its link with the metadata.
