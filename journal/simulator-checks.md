# What the simulator checks

## Problem

Release 0.1.0 passed 100,000 seeds, and then lost data in tests on real processes. The simulator had
missed those faults for two reasons. Its workload avoided the inputs that its model could not judge:
a mutation never replaced its own base, and `min_position` was used only with a direct source. And
when a seed had failed, the checker had several times been given an exemption.

| Exemption or blind spot | Now |
|---|---|
| What a follower had shown was forgotten when its rules changed, or any member was dropped. | Never forgotten. |
| With skewed store nodes, a replaced holder could answer reads and proofs. | A lease ends at the takeover. |
| In a run with faulty monotonic clocks, no lease and no grace window was checked. | A process is excused for as long as its clock stood still, or its successor's jumped. |
| The checker judged a late write by its `Last-Modified`, as the product did. | It uses the true time at which the write landed, and checks the verdict against that. |
| Reclamation could take 1,000 generations. | 16, plus one per delete list. |
| Every run forced a full round. | Only after a PUT that landed generations late, or a listing fault, and only for those blobs. |
| No read outlasted a repack. | Readers stay open for up to 10 grace windows. |

## The new checks against the release

Each check or fault was switched on by itself, against the release's protocol, in a build that was
otherwise clean on 400 seeds. The seeds are the first that failed. They are specific to that build.

| Fault of the release | Check | Seed |
|---|---|---|
| Concurrent mutations of one part lose a file | `unrequested_transaction` | 1 |
| The retry of a committed mutation is refused | `failed_write_committed` | 9 |
| A restart undoes a change of the follow rules, and so a manual promotion | `follow_rules_lost` | 4 |
| A head that is copied in place loses its acknowledged batch | `head_regressed` | 27 |
| With arrival stamps, a late write is visible | `late_write_visible` | 19 |
| With `Last-Modified` ahead of `Date`, the release's rule voids an acknowledged write | `acknowledged_write_missing` | 1 |
| After the restore of an earlier head, followers never converge | `no_convergence` | 56 |
| Members of a copied pool talk to the original's | `pools_interact` | 18 |
| Followers of a re-created member show the dropped one's bytes | `retired_content_shown` | 41 |
| Members disagree on a name that two origins have written | `members_disagree` | 3 |
| `min_position` returns early for a table that arrives through another member | `read_regressed` | 44 |
| A follower loses parts that it has shown | `read_regressed` | 21 |
| Mutual followers resynchronize without end | `unbounded_work` | 217 |
| One damaged head keeps every follower lapsed | `write_refused` | 62 |
| One lost manifest stops all collection | `damage_stops_collection` | 32 |
| An insert deduplicates onto a lost blob | `dangling_ref` | 5 |
| The change feed disagrees with the listing | `wrong_change_feed` | 3 |
| Replicas of a dropped origin are never repacked | `dead_space_remains` | 49 |
| With skewed store nodes, a replaced holder answers | `served_without_lease` | 1,461 |

The simulator cannot express two faults of the release: a returning old writer, since the release had
no record of a promotion to violate, and the gateway's refusal of writes after a rule is removed.

## What the new checks found in format version 2

| Fault | Rate |
|---|---|
| A delayed mount took a fence for a reader's confirmation, and overwrote it, also a retired head. | 1 seed in 25 |
| A head recorded a cursor past a transaction that had had no effect only because of a pending relink from another source. After a reload, a renamed part showed under both names. | 1 in 250 |
| A resumed round deleted the node packs of a head that had been damaged after the save. | 1 in 1,700 |
| A rule that was widened after its source had been dropped imported the retired refs. | 1 in 700 |
| A retraction replaced a reader's confirmation of the same batch. | 3 in 100,000 |
| After a suspend, a holder took a renewal that had landed late for a timely one. | 1 in 10,000 |
| Removing the rule of an unreadable source lost parts that had been shown before a crash. | 2 in 100,000 |
| A member that had regained a table from a third member never repacked its own parts, so erasure failed. | 4 in 100,000 |
| A new writer copied tables that its handover excluded. | 4 in 100,000 |
| A repair believed one follower's own drops, or a former follower, or kept two versions of one origin under a name. | 7 in 100,000 |
| Frequent full rounds listed a backlog again faster than it was deleted. | 2 in 100,000 |

One finding had no free fix. A follower shows a source's first part of a new table, crashes, finds the
source unreadable, and creates that table itself. A listing then lacked the part.

| Option | Result |
|---|---|
| Commit the table's name before showing its first part | Not built: it adds a head write to the lag, and stops while the follower's PUTs fail. |
| Create no table in that state | Built and removed: one damaged head blocks every restarted follower's new tables. |
| Record the tables that appear in that state, and refuse only their listings and absent parts (chosen) | Writes and reads of existing parts continue. |

## Faults that last

A lost head or a restored one invalidates what the random workload's clients have been told, so under
that workload nearly every check would need an exemption. These faults therefore run as *incidents*:
after the random phase has converged, on whatever state it has left, with every checker still active.
At first they overlapped no other fault. Repairs, erasures and restored heads now run beside clients
and a second period of transient faults. The first 170,000 such seeds found:

| Fault | Seeds |
|---|---|
| A repair copied a ref whose blob only a follower's head carried. | 1 or 2 |
| The collector deleted the blob of a ref that a slow repair had copied. | 1 |
| A repair replayed a void or uncommitted batch that had been spilled with its predecessors, and lost the part that it dropped. | 1 |
| A restored source that no peer reaches missed a follower's report, and looked again after 10 minutes. | 2 |
| A repeated `promote` could not complete a handover once the new writer had handed its tables on. A checker had excused that `conflict`. | 1 or 2 |

Merges beside a restored head were tried and left out: a follower's own merge of a replica cannot be
told from a lost one, so the reissue brings its input back.

## The run at 943a203

Eight of the seeds 2,000,000 to 2,099,999 failed. The whole range was not repeated.

| Seeds | Cause |
|---|---|
| 2008037, 2044212 | Nobody repacked the parts of a table whose new writer had been dropped and created again. |
| 2061272 | A repair from a saved head replaced a replica with the newer version of its former source. |
| 2078543 | A full collection waited for a postponed round that nobody started. |
| 2006841 | The change feed omitted the end of a conflict whose origin was dropped later. |
| 2067156 | A new follower imported a dropped member's parts, because of a handover to a third member. |
| 2087407 | A checker looked up a manifest that it had not indexed. |
| 2091492 | With the smallest sizes and 200 ms offload delays, the members were still committing their backlogs and relocations after 30 s. Not fixed; a doubled bound was reverted. |

## The final runs

The seeds 1,000,000 to 1,099,999 ran three times: 6 failed at 9d0de5b, 1 at b3c2b78 and 4 at fc71b06. A change
of timing gives a seed another trace, so a seed that passes again does not show a fix.

| Commit | Seeds | Cause |
|---|---|---|
| 9d0de5b | 1051063 | An own insert made a table durable before the relink that had created it. After a crash, with the source damaged, its listing lacked shown parts. Fixed. |
| 9d0de5b | 1097883, 1099125 | A repair from a saved head replaced a replica. Fixed. |
| 9d0de5b | 1063746 | A member waited for a second backlog before it became live. Fixed. |
| 9d0de5b | 1023942 | A replica lagged under 200 ms offload delays. Not fixed. |
| 9d0de5b, b3c2b78 | 1036838 | A restore compared the attributes of a ref other than the visible one. Fixed. |
| fc71b06 | 1028791 | After a crash, a follower whose source was unreadable answered `not_found` for a mutation's base that it had shown. Fixed: `load_base()` checks the table's sources. |
| fc71b06 | 1083056 | The simulator itself aborted, on a process without a maintenance interface. Fixed. |
| fc71b06 | 1094136 | A rule was widened 0.26 s after its source was dropped, and the resynchronization, in steps, imported the retired refs. Fixed: a cursor records which rules precede the retirement. A guard in memory could not tell, after a crash, whether the wider rule had already shown parts. |
| fc71b06 | 1064542 | A takeover used 20 s of the 30, and the catch-up under 200 ms offload delays needed over 10. Not fixed. |

## Slow recovery beside busy workers

The chain was a resynchronization. Each node pack waited for a worker twice, to be hashed and to be opened,
and with a small cache the comparison loaded a pack again that it had just read ahead. Now the two steps
are one, objects of up to 16 KiB need no worker, and a pack that is in use is found after its eviction.
The three changes were measured only together, on 2,000 seeds with a TTL of 20 s, the smallest log limits
and 200 ms offload delays:

| Recovery after the last fault | Slowest | 20th slowest |
|---|---|---|
| Before | over 30 s | 23.3 s |
| After | 22.5 s | 21.4 s |

## Review of the tolerances

| Tolerance | Result |
|---|---|
| A holder whose clock stood still could confirm a batch 2 s late. | A fault: the reply's `Date` decides without any local clock. Fixed and removed. |
| A late batch could be kept after any network fault, whoever had seen it absent. | A fault too: only the judge's own reads counted. It now asks the members. The checker excuses only a fault on the link in question, and tracks who has read the expired head. |
| No head with a timely last batch was restamped near its deadline. | Too broad. It is now restamped if a follower has committed the batch. The rest cannot be decided. |
| After damage, every blob had evidence. | Too broad. Now only a dropped blob has, below the bound that the published index records. |
| A cold restart could take 60 s under 200 ms offload delays. | Removed with its cause. |

## Repairs beside changing follow rules

| Seed at 1ff20b6 | Cause |
|---|---|
| 5308892 | The only follower's rule was removed after the loss, and a repair read only current followers. It now takes unknown own refs from every member. |
| 5311461 | After the loss, the follower gained a source and applied that source's drop, so no member had the ref at the rebuild. The checker was wrong. It now requires what a follower has at the loss and at the rebuild, and also what any member has in any table, if none has dropped it. |

Then 80,000 seeds ran with `head_lost`, twice, 12,000 each with `blob_lost` and `manifest_lost`, and 24,000 with
`earlier_head_restored`. The seeds are specific to their builds.

| Seeds | Cause |
|---|---|
| 6041957 | A repair copied a follower's last batch, which was then retracted. Fixed. |
| 6030642, 6069071 | A second repair rebuilt an intact head, or reported no loss for an attempt that had written nothing. Fixed. |
| 6055146 | A rebuilt member replayed a mutual follower's log, and skipped its own lost drop there. Fixed: it compares the states. |
| 6104760 | A successor that was newer than the cached pool state counted as dropped, which hid a conflict. Fixed. |
| 6042835 | Rounds became idle around the end of a quarantine, and left index objects. Fixed. |
| 6046872, 6079576 | The index counts the refs of a lost log until the rebuild, and a quarantine covers that evidence. The checker's model lacked it. |
| 6303341 | A restored member logged a regained version after a newer one, so a follower skipped it. Fixed. The seed then fails later: a follower's head has no cursor for the source while its rules change, and the source reads it again only after 10 minutes. Not fixed. A failed read of that head was a wrong guess, but had the same effect, and is now repeated. |

Three of the seeds 5,400,000 to 5,499,999 failed at 4240ec7. Each also fails at 1ff20b6.

| Seed | Cause |
|---|---|
| 5402420 | A dead writer's head was copied in place, and the follower that had committed its last batch had removed its rule. The verdict read only the cursors in heads, and voided the batch. Fixed: it also reads the logs. |
| 5443748 | A paused leader resumed after its round had been published, and advanced a retired head to that generation. The next incremental index differed from a full one. The head then gave evidence one generation newer than the last use of its blobs in the index. Fixed: the round that releases a retired head's refs first moves that head to its own generation, which frees them one round later. |
| 5482339 | Up to 24 injected stalls overlap, and delay a request by up to 350 s. The simulator waits 180 s for it. Not fixed. |

## Restoring the checks, and asserting the protocol

| Seed or check | Finding |
|---|---|
| 5524342 | A fence by a process whose clock had jumped shortened the lease, and a third process relied on that. The checker now allows the first one's error. |
| 5538955 | A replaced process whose clock had stood still refused a retry from its stale state. The promises now say so. |
| 5482339 | The timeout now starts after the sum of the injected stalls. |
| 7560497 | The checker started a grace window for a drop in a void batch. |
| `stale_evidence` | It assumed the quarantine. `deleted_with_evidence` now verifies it: without the quarantine, 8 of 23 seeds with a lost head fail. |
| A new assertion, in 6 of 20,500 seeds | A follower could show a relink while a head write that removed its cursor was in flight. It now waits for the next write. |
| 8042132 | A holder was suspended for 12 s while a parallel commit waited for its blob. A fence voided the batch, and the holder then acknowledged it. The wait is now also limited by the `Date` of the blob's reply. |

The first three and the last were confirmed on their original traces.

## Refused promotions

| Seed or check | Finding |
|---|---|
| 3001582 | [A refusal for a drop that a relay had yet to pass on](bugs/promotion_refused_for_relayed_drop.md). Fixed. |
| `wrong_promotion_refusal` | Any corrupted object excused a refusal for an obsolete part. Now only one in the log of the part's origin does. |
| `dead_writer_replaced` | After a refused relink, the operator promoted another member. It now drops a conflicted part on a live holder, and changes the member only if the model confirms one of two open bugs. Without another member, the seed fails with `write_refused`, and [`is_conflicted=true`](bugs/conflicted_part_blocks_promotion.md) or [`is_handed_over=true`](bugs/former_writer_cannot_restore_replica.md). |
| 9201325 and 9203712, with that incident | The old writer returned with an edited configuration, whose new rule replicated an earlier drop. The script now applies the edit before the incident. |

## Snapshots and repacks

| Seeds | Error of the check | Correction |
|---|---|---|
| 4208553 | A snapshot ignores a dropped member's ref that differs only in its attributes. | Once an origin is retired, either ref's attributes pass, because members learn of a drop late. That is weaker than before: an independent review found that it would not notice a revert of 22dc3e3. |
| 4323238, 4337015 | A manual snapshot omits content that has yielded. The second seed was only rerun. | The check requires exactly one content for each name. |
| 4339182 | The measurement ended between the commit of relocations and their probes. | A repack counts at its commit. An independent review found the limits unchanged, except that a void repack adds a slack of `member_count` transactions. |

The model still lacks the refusal of an insert whose content has yielded.
