# Slow clients and a slow disk

## The problem

A request held its memory for as long as its client took. In release 0.1.0, under a limit of 256 MiB,
120 slow readers raised another 16 MiB read's p99 from 88 ms to 12 s. 120 slow uploaders made all 255
other inserts fail, at a peak of 322 MiB. The cache's disk calls ran on the hashing threads.

## Options

| Option | Result |
|---|---|
| Disconnect below a minimum rate | Not built: a client that is merely slow must succeed. |
| Upload a stalled writer's incomplete chunk | Not built: the content hash depends on chunk boundaries, so a retry would conflict with its first attempt. |
| Spool every body | Not built: at 2 GB/s the disk would be on the path of every insert. |
| Drop a slow reader's bytes, and read them again | Not built: a slow socket takes less than a block per wake-up, which multiplies the GETs. |
| Spool only while the client is slow | Chosen. The writer gives its incomplete chunk back, and gets it again later. |

## Steps

Peak resident memory with 2,000 stalled clients and a limit of 256 MiB, one run each:

| Change | Clients | Before | After |
|---|---|---|---|
| The tar parser's stack comes from the buffer pool | chunked uploaders | 272 MiB | 132 |
| The mount bounds what it reads back from its spool; the budgets leave 144 MiB free | mount writers and readers, then closed | over 256 | 115 |
| One record of read-ahead in a member's TLS sessions | TLS uploaders | 244 | 205 |
| The budgets leave 144 MiB free; the header's buffer is freed | every kind, TLS | 276 | 250 |
| A TLS reply is spooled piece by piece; 8 MiB of idle buffers; fewer listings at once | every kind, TLS | 250 | 228 |

## Wrong guesses

- That the uploaders' excess was free memory. `malloc_trim` only lowered it from 302 to 272 MiB. Each
  96 KiB parser stack had been placed on pages that a freed buffer had made resident.
- That `SSL_free_buffers` after the handshake would shrink an idle session. It stayed at 28 KiB.
- That a listing may wait 250 ms for its client, as a read does. With two generated at a time, 330 stalled
  ones kept the next waiting for over 30 s. It now waits 20 ms.
- That listings and reads could share a budget. Queued listings then sent fast readers to the spool: a read's
  p99 was 364 ms, and 106 ms with separate budgets.
