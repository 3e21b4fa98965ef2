# A standby that takes over in seconds

## Problem

A standby took over from a dead machine after 20 s, one TTL. The conditional PUT already makes an
earlier takeover safe for writes; the wait only ensures that the old holder serves no stale read.

## Options

| Option | Takeover | Cost |
|---|---|---|
| A TTL of 5 s, the minimum (not built) | 5 s | Four times the renewals, and every outage above about 3 s lapses every member. |
| Promises between holder and standby (`spec/successor.pml`) | The timeout, plus a poll and a mount | Four peer requests a second, and one head write per change of successor. |

The second keeps the long lease, so a storage outage alone causes no failover.

It is off by default. With `--takeover-timeout 2s`, a holder that pauses for 2 s loses its lease, and so
does one whose standby dies during a storage outage, because it cannot write the removal.

## Details

- The holder asks every eighth of the timeout, and gives a request a quarter. After a failure, over half
  of the promise remains for the head write in flight and the removal.
- The first design let a standby that had sent a takeover never promise for that epoch again. A takeover
  that lost to the removal would then have disabled the feature until the next epoch, perhaps for weeks.
  The standby now promises again once it has read a newer write of the same epoch.
- An offer carries the end of the lease that the standby has read, and the holder refuses an old one. A
  standby on a copy of the pool therefore does not become the original's successor.
