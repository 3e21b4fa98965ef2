# The upgrade to format version 3

## The problem

Version 3 stores each table's writers in a catalog, and forbids states that version 2 allowed: dropped replicas, tables of dropped
writers, followers behind a retired log, and refs that yield to others. The code for those states is deleted, so one converter has to
resolve them in every existing pool, without losing a ref. The fixtures `tests/fixtures/v2_*` were written by the release first.

## Options

| Question | Option | Result |
|---|---|---|
| A member of the earlier release runs | Fence it, as the conversion of version 1 did | Rejected. The manual of that release tells operators to upgrade one follower first, which would end every writer. |
| | Wait until no lease is renewed, then fence | Chosen. The fence remains for a member that mounts between the check and the first write. |
| Interruption | Compute all new heads, publish them in one plan object, then install them, as a backup does | Designed, not built. It needs a further object type, and a rule for a delayed process that finds the plan deleted. |
| | Make each namespace's step depend only on itself, the retired namespaces and the handovers | Chosen. Those inputs do not change until the catalog exists, so every step is idempotent, and the catalog is the commit point. |
| Followers that are behind | Bring every follower up to date, so that only real anomalies remain | Rejected. An operator may have stopped a follower to keep parts that its writer has dropped. |
| | Finish only retired logs | Chosen. A follower that lacks a re-created writer's table makes that table ambiguous. |
| A dropped replica | Give the part back to the follower | Rejected. If the follower has merged it, its rows would appear twice. |
| | Make the table ambiguous | Chosen, unless the follower has dropped the whole replica and is connected to nobody for it, and its log no longer has the drops. That is the documented way to stop following, and must not stop the writer, so the follower only forgets those versions. |
| Two writers of a ClickHouse name | Make the table ambiguous | Rejected. Selecting a writer merges the other writers' parts, which here belong to another table. Both stay writers, as before, until one renames its table. |
| A lost catalog | Keep a second copy | Rejected. A condition covers one key, so the copies could differ. The logs already have each entry that matters to a member. |
| The catalog in a backup | Merge the copies in the chosen heads, as `repair` does | Rejected. It would lose a move that no log has yet. |
| | Read it before and after the heads, and repeat unless only claims were added | Chosen. It costs one GET per attempt. |

## Limits

- A follow rule that was added after a member's drop counts when that member's log is finished. Version 2 ignored it.
- Only its SQL tells a view from a local table, and the converter reads no blob. Both get the kind `shared` until their next claim.
- A manual snapshot gives all its refs one origin, so superseded parts in it are not recognized, and stay.
- A damaged namespace is skipped: its hidden refs stay, and its tables get entries only if another member has them.

## Comparison with the release

24 random histories of 30 inserts, promotions and failbacks among four members were written by the release, and opened by both programs.
Every member showed the same parts, and no write that the release accepted was refused. In 18 histories the programs differed afterwards,
in API tables with several writers: version 3 lets a member that has handed a pattern over join a table that a third member has created,
and a writer that joined a table was not followed by its predecessor's followers, which was reported as a bug of the claims.

## Measurements

Single runs on a shared machine:

| Pool that the release wrote | Result |
|---|---|
| 10 members, 5,000 tables and 135,000 refs, on the `s3` latency profile | The first member was live after 2.5 s, and the others 0.9 s later. |
| Three running ClickHouse servers, with a lease TTL of 10 s | While one new member waited, the old writer acknowledged 368 inserts. That member was live 10.7 s after the writer's kill. Every server had all 512 rows, and a failover worked. |

## Wrong guesses

- Forgetting the versions of a wholly dropped replica seemed sufficient. After a promotion of that member, the old writer followed it,
  replayed the old drops from its log, and lost the parts. The system test of the fixture `v2_unfollowed_replica` found it.
- The test expected a failback to return only the table of the last promotion. It returns every table that the member has handed over and
  that the other writes now, in the release too.
- The first version of the test of a late mount asserted that a new reader takes the fenced head for unserved. Such a reader waits out
  the store's clock skew, although the converter has watched the head for a whole TTL.
