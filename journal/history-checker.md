# History checker: roles, histories and damage

## Problem

The checker passed at 25f985d, which loses data under concurrent mutations, promotions, restored heads
and copies. Its follow patterns were disjoint, each table had one writer for good, it passed
`min_position` only to direct followers, and it forced a full round before it counted what remained.

## Design

| Question | Options | Choice |
|---|---|---|
| Promotions | A scripted scenario; or the workload's own tables | The workload's tables. The version chain stays, and the promotion lasts through every later fault. |
| Rollbacks, conflicts, damage | Extend the version chain; or temporary members with expected answers | Temporary members, since these faults lose or fork versions by design. They run beside the workload, but not beside store faults. |
| Time in CI, on 4 cores (236 s before) | One pool: 252 to 275 s. Two pools in parallel: 198 to 216 s and 162 to 171 s. | Two pools. They also cover both kinds of stamp, and one has no repair and so no full round. |
| The copy of the pool | All logs and the index, with the collector paused: up to 109 s on 24 processes. One member's logs: missed the shared packs. One head whose log is inline: 7 to 23 s. | The last. |

At 25f985d, without gateway writes, promotions and `repair`, which it lacks or refuses, one run gave 150
violations, among them 54 of `MUTATION_ISOLATION`, 35 of `DURABILITY`, 28 of `NAME_CONFLICT`, 14 of
`CONVERGENCE`, 9 of `COPY_ISOLATION` and 2 of `DURABLE_FOLLOW_RULES`. `BOUNDED_WORK` did not fire there.

## What it found

| Violation | Cause |
|---|---|
| A stale `GET /v1/tables?min_position` | A relay skipped a source that the reader asked itself, but followed only with a pattern. |
| A stale part listing with `min_position` | A relay that was replacing a rule had no source, and its head no cursor, so it counted as following nobody. |
| 409 instead of 403 for a conditional PUT | A promotion came between the gateway's admission and the commit. |
| A gateway PUT that hung, and one with a 403 without a body | An empty PUT with `Expect: 100-continue` was refused on a connection that stayed open. botocore applies such an early status to the connection's next PUT too. |
| 74 problems in `fsck`, and negative counts in the index | A full round took two shared runs with equal part names for one. 2663a1c had fixed that meanwhile. |

Two violations were the checker's own. A copy without blobs rightly voids an unconfirmed batch. And a
listing of all tables with `min_position` rightly fails while a source's head is corrupt, which the
checker had counted as a time without faults. One more run was invalid, because the program was replaced
by one with another stored format while it ran.

## Recovery from a 40 s storm

`bench/measure_recovery.py`, 24 members on 8 cores, old and new alternately on one machine per row. The
figure is the worst member's seconds until it is live, has written and has read. The first new run is
461aa82, and the others 6100728. No run gave a wrong answer.

| Storm | 25f985d | New |
|---|---|---|
| `mostly_503` | 2.51, 2.65, 1.76 | 2.48, 2.55, 1.95 |
| `rate_limit` | 1.03, 1.34, 0.85 | 1.03, 0.78, 0.94 |
| `total_503` | 2.01, 1.24, 1.35 | 1.20, 2.35, 1.67 |

## Runs after the fixes

The TTL is 5 s. The runs of 24 processes have 8 cores, and include both promotions, a change of rules,
a 40 s storm and every scenario. Their recovery times are mostly the checker's own delay. Each build is
the named commit before its last rebase.

| Commit | Setup | Faults | Acknowledged writes | Reads | Violations | Worst recovery |
|---|---|---|---|---|---|---|
| 12a4efa | 24 processes, `applied`, seed 301 | 5 | 4,258 | 57,296 | 0 | 7.7 s |
| 12a4efa | 24 processes, `arrival`, seed 302 | 5 | 4,310 | 57,209 | 0 | 7.3 s |
| c6bf19f | 24 processes, `applied`, seed 301 | 32 | 10,175 | 130,656 | 0 | 8.7 s |
| c6bf19f | 24 processes, `arrival`, seed 302 | 32 | | | unknown: stopped in its final phase | |
| c6bf19f | 9 processes, `s3-strict`, TLS, takeover timeout, seed 303 | 32 | 6,821 | 47,217 | 0 | 7.5 s |

In these, reclamation took 2 or 3 requested rounds and no forced full one. GETs reached at most 56% of
their budget, and PUTs 46%.

## Runs of release 0.1.0

At b89e926, with the checker of that time:

| Setup | Writes (acknowledged) | Reads | Faults fired of planned | Repacked | Violations | Worst recovery (bound: 30 s) |
|---|---|---|---|---|---|---|
| 24 members and a standby on 25 machines of 1 core, TTL 5 s, seed 207 | 31,202 (28,179) | 277,317 | 31 of 31 | 1.6 MB | 0 | 12.0 s, after a writer's power loss, with an empty disk |
| 24 members on 8 cores, TTL 5 s, seeds 205 and 206 | 23,728 (20,157) | 230,881 | 59 of 59 | 5.4 MB | 0 | 10.8 s |
| 6 to 8 members on 4 cores, TTL 5 s, seeds 201 to 203 | 29,822 (24,112) | 130,422 | 88 of 88 | 8.6 MB | 0 | 7.1 s |
| 8 members on 4 cores, TTL 20 s, seed 204 | 13,623 (11,669) | 77,412 | 29 of 29 | 1.6 MB | 0 | 22.5 s, after the cold restart, which waits one TTL |

The run on separate machines had partitions, two of them one-way; power losses of writers, readers,
the store and everything at once; packet loss; member clocks 10 minutes ahead and behind;
and a store clock 3 hours ahead.

## The runs before the last fixes

All on `s3-strict`.

| Commit | Setup | Faults | Acknowledged writes | Reads | Violations | Worst recovery |
|---|---|---|---|---|---|---|
| 9d0de5b | 25 machines, 6 partitions and 7 power losses, seed 401 | 30 | 21,573 | 247,304 | 0 | 7.3 s |
| 9d0de5b | 24 members, `applied`, seed 402 | 32 | 11,034 | 143,776 | 0 | 10.9 s |
| 9d0de5b | 24 members, `arrival`, seed 403 | 32 | 9,514 | 129,837 | 0 | 9.4 s |
| 9d0de5b | 8 members, TLS, takeover timeout, seed 404 | 32 | 6,515 | 60,187 | 0 | 7.4 s |
| b3c2b78 | The same | 32 | 7,053 | 60,165 | 0 | 7.2 s |

At 9d0de5b, the ClickHouse seeds 412 to 414 passed, and 411 failed at a kill of the writer's member: the
writer returned zeros for one column of a partition. The seed passed later by chance; the mount's
watchdog came afterwards. Runs with only that fault reproduced it once in 331 kills. Three seconds later all servers
equalled the model, so the zeros had not been stored.

At 350a6be, seeds 502 and 505 passed. Seed 503 violated `EXPLICIT_REPLIES` once, and 504 `EXPLICIT_ERRORS`, each
just after a refused empty PUT. afb15da fixed that, and all four were repeated. In 330 kills of a ClickHouse's member,
the watchdog killed ClickHouse 114 times.

## The runs after those fixes

At 78ced4b, on `s3-strict` with a TTL of 5 s, every planned fault fired and no check was violated. Recovery times include the checker's delay.

| Setup | Faults | Writes (acknowledged) | Reads | Worst recovery |
|---|---|---|---|---|
| 24 members and a standby on 25 machines of 1 core, seed 505 | 24 | 13,545 (11,049) | 146,931 | 9.6 s |
| 24 members on 8 cores, `applied`, seed 502 | 32 | 12,531 (8,871) | 142,547 | 8.6 s |
| 24 members on 8 cores, `arrival`, seed 503 | 32 | 12,528 (9,459) | 138,164 | 8.2 s |
| 8 members, TLS, takeover timeout, seed 504 | 33 | 10,712 (7,476) | 62,340 | 7.3 s |

Seed 505 had three partitions, one of them one-way, and power losses of a writer, a reader, and all members with the store.
The ClickHouse history, with 8 cores per seed, had no violation either:

| Commit | Seeds | Faults | Checked answers |
|---|---|---|---|
| 78ced4b | 555, 566 | 56, of every kind | 121,458 |
| 78ced4b | 537, 538 | 110 kills of a member | 207,553 |
| 350a6be | 511, 512, 519, 522 | 112, of every kind | 350,580 |
| 350a6be | 531 to 536 | 330 kills of a member | 583,719 |

The simulator passed the seeds 9,200,000 to 9,299,999, and the next 20,000 with `--incident earlier_head_restored`.

## Promotions with an unknown outcome in the simulator

`garbage_remains` failed in 3 of about 29,000 seeds, and `write_refused` in one for the same reason. A `promote` timed out after the faults had
ended, and its request handed the tables over after the script had completed the pending promotions. The new writer then took parts that the final drops
had missed, so the collector was right to keep them. The script now waits for such requests.
