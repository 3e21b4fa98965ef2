# When a replica shows a relinked part

## Problem

Replica lag must be under 50 ms at p99, and one head PUT per relink would cost 20 readers $9,900 a
month. A replica must never show a part and later lose it.

## Options

The method is that of [small-part-latency.md](small-part-latency.md). Lag is from the writer's
acknowledgement until a read at that position returns on the follower; the simulated network takes
no time to deliver a waiting long poll.

| Design | Parts/s followed | Lag p99 | Follower's head PUTs/s | 20 readers, per month |
|---|---|---|---|---|
| Commit each relink at once, and answer afterwards (commit 8d080e7) | 8.25 | 287 ms | 6.70 | $1,740 |
| | 33 | 316 ms | 11.30 | $2,930 |
| **Show at once, commit once a second** | 8.25 | 0 ms | 0.91 | $240 |
| | 33 | 0 ms | 0.97 | $250 |

Group commit alone brings $9,900 down to $2,930, which is still nearly the whole request budget, and
its lag cannot go below one PUT. Showing first wins on both counts.

## What it needs to be safe

- After every mount the follower catches up with each source's head before it is live. What it had
  shown is in the source's durable log, so it is shown again, unless the source has dropped it.
- Its head adopts a new generation only when no shown relink would lose its evidence.
- A shown relink may name a blob that only the source's head carries. The follower gets those bytes
  with the proof, and commits the relink only once the blob is in the bucket.
- The member's own transaction waits if it uses a name that an uncommittable relink has changed, and
  a relink waits if it uses a name in an unconfirmed own transaction. Each name's changes are
  therefore logged in the order in which readers saw them.

An undo log for shown relinks was planned and proved unnecessary. They survive a lapse if the log has
not moved, and in the rare other case the member reloads.

## Replication as an observed-remove set

The starting design had one cursor per origin, and dropped only that origin's refs. Two cases broke
it on paper. A promoted follower that merges its source's parts must make its own followers drop refs
of another origin. And a follower that reaches one origin by two paths with different table patterns
advances the cursor on one path past tables that only the other delivers. A version vector per table,
with drops that name a version, handles both.

A name first had one ref, and a conflicting relink was skipped. But the version vector then claims
that the skipped ref was seen, and a mutual follower's comparison of whole states would drop an
acknowledged part at its origin. So a name keeps one ref per version, and shows the oldest.

The simulator found one more case: a follower that already had a version which its source skipped in
a resynchronization never got its drop. Any skipped version now makes a follower resynchronize too.
