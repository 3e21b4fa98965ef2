# The order of the mount's commits

## Problem

The mount committed its transactions in the order of their calls, each after its uploads. Plain inserts and merges upload before
their transaction, but a closed file, a mutation, and an insert with a deduplication record upload inside it. One slow upload
then delayed every table, and [every API and gateway write](bugs/slow_upload_refuses_writes_of_other_tables.md).

## Decision

A transaction is *blocked* while it uploads, or depends on a blocked one. The next commit takes the others.

| Change | Depends on |
|---|---|
| Of one ClickHouse table | The earlier changes of that table |
| A rename, exchange, commit group or rollback that links tables; the private table; every change outside ClickHouse's disk | All earlier changes |
| An API or gateway write | The mount's earlier changes of its tables |

ClickHouse waits for each statement on which one of another table can depend, so its tables need no common order. Another program may
write files in one table and `fsync` a marker in a second, which the manual has always allowed.

- A transaction is divided by table only while something is blocked. Otherwise the commits, their number and their timing are unchanged.
- The queue is reordered before a commit, and journaled in that order, so a resume needs no new record. Resumed transactions keep their order.
- A call waits for every unblocked transaction, and for the blocked ones of its table.

## Rejected

| Option | Reason |
|---|---|
| Whole transactions overtake each other | A transaction has every change since the previous one. On a busy server each contains most tables, so all would depend on the first. |
| Dependencies by ref name | A follower could show a table with an insert, but without the mutation that preceded it. |
| An order for each table outside ClickHouse's disk too | It breaks the documented prefix. |
| An API write waits only for its directory | A manifest, as in Iceberg or Delta, names files in sibling directories. |

## Wrong guess

This order was the first suspect for the limit of [sustained inserts](sustained-writes.md). Their transactions have no uploads.

## Checks

In the mount's simulator, half of the rounds delay single uploads, of padded parts and of another program's files.
