# The pool index, and how a round scales

## The problem

The target pool has 100 million blobs in 2.7 million manifests, and 57 million refs. A round that
marks from the roots needs 2.7 million GETs and 100,000 LISTs. It cannot run every five minutes,
while merges make 360,000 dead blobs in that time. All figures are from `bench/measure_collector.py`
on the compact pool; [later runs](runs-of-0.2.0.md#garbage-collection) supersede them.

## The index

Only the chosen options were built. The others were rejected on these estimates.

| Question | Option | Verdict |
|---|---|---|
| Where do counts live? | In the leader's memory | 6.4 GB of blob records, and a change of leader costs a full round. |
| | In shards by hash | 360,000 random keys touch all 6,100 shards: 4 GB rewritten per round. |
| | **In copy-on-write shards sorted by key generation** | Young blobs share the last few shards, and the blobs of one old part share one. |
| How are chunks found by hash? | In one table | The same problem as shards by hash. |
| | **In runs of signed counts, merged by size** | A round writes one small run. Most records cancel in the first merges. |
| Which filter? | Bloom, 15 bits | 0.07% false positives, and a hit still needs a block index. |
| | **Elias-Fano positions, 15 bits** | 0.012%, and the rank of a match names the 256-record block to read. |
| Where do sorts spill? | To a local disk | A member may have none, and a successor cannot resume from it. |
| | **To the bucket** | 13,000 more PUTs at 100 million blobs. A saved round is just a list of those objects. |

A full round is an incremental round from the empty index, so the two share all their code. That
weakens the full round as an oracle, so the simulator also checks every delete against its own model.
The tests also follow each incremental round with a full build, and compare digests. In 1,000 seeds it compared 2,051
rounds, and all agreed.

With 2% of the drops hitting parts of any age, a round writes about 270 objects at 1 million blobs,
900 at 10 million, 1,200 at 30 million and 1,400 at 100 million. That is the one cost which grows with the pool. It is
bounded by the 200 old parts of a round: one manifest shard each, and one blob shard twice, at the
drop and at the expiry.

## What each change gained

| Change | Before | After |
|---|---|---|
| Read three shards of changes at a time. Each shard had waited for its slowest GET, and for any spill that its last batch began. | 10 million blobs: about 48 s for the manifests, 89 s in all | 34 to 38 s, which is the 8,000 GETs/s that 256 connections allow; 77 to 85 s in all |
| Return free memory after a job: `malloc_trim` | The leader, 45 MiB before the round, kept 293 MiB | 273 to 313 MiB: no gain, because the pool of large buffers kept its 256 MiB |
| Also empty the buffer pool | 273 to 313 MiB | 87 to 127 MiB |
| Compare a 16-byte prefix in sorts | `memcmp` took 4.7% of the leader's CPU time in a full round | Absent from the profile of the merge. Not timed by itself. |
| Merge at most 128 runs at a time | Two shards per run: 0.3 GB at 100 million blobs, 2.6 GB at 1 billion, on paper | At most 0.4 GB. No extra pass up to about 140 million blobs, so only the simulator and the unit tests reach it. |
| List `index/` while the round builds | 14 sequential pages at 100 million blobs, 130 at 1 billion | Off the critical path. Not timed by itself. |

The first figure of the first row is from 9 cores of a busy machine, and the second from an idle one
with 8, so part of that gain may be the machine's.

The rest of the profile is flat. Of the leader's CPU time, the HTTP client takes 47%, the workers 36%
(zstd 8%, SHA-256 2%), and the member's thread 13%.

## Keeping up with small parts

At 6,000 small parts a second, rounds took 169 s and then 466 s, and a leader reached 4 GB. Every
manifest cost a GET, at 8,000 a second at most, and twelve logs were decoded a whole segment at a time.

| Change | Effect |
|---|---|
| A ref records the size of a part that lies within one blob. One GET per pack was rejected: manifests alternate with data, so it would download every byte. | No manifest read for such parts |
| Decode one batch at a time, for all members under one budget of 64 MiB, in the order of time | Not measured by itself. Before it, 2,000 parts/s already took 468 MiB; after it, 10,000 take 826 MiB. |
| Count each run of the shared checkpoints once, times its users | A full round decodes 2.7 million refs instead of 57 million. Not timed by itself. |

What remains is the 24 copies of each log entry: about 460,000 changes a second at 10,000 parts a second,
at 1.7 us each for hashing, decompression, decoding and sorting. That is 0.8 cores, and a round takes
0.38 of the time that it covers. Rounds would grow above about 26,000 parts a second.

## A faster full round

The store allows 88,000 GETs a second on 16 prefixes, which is 31 s for 2.7 million manifests. The
leader's own 11.5 core-seconds per million blobs, on the nine threads that a round uses, make 130 s at
100 million. The round took 672 s because each phase waited for latency. It now has 768 GETs in flight,
lists three windows at a time, and reads the next merge window during a write. These were timed only
together. Reading manifests is now bound by the member's thread, at about 50 us for each request.
With the sort buffers filled on the workers and progress saved every 60 s, one run took 263 s.

## A round in a storm

A request that failed for 20 s ended the round, so a 40 s storm cost a full round 171,000 manifests. Waiting instead
was half of the fix: in `RoundStormTest`, one of three other candidates then took the expired lease first. A candidate
now waits until its own scheduler has seen a healthy store for half a TTL. Saving more often cannot help, since a save needs the
store too. A scan of a namespace's refs still fails after 60 s, which repeats only the round's first phase.

## The leader's memory between rounds

At 5,000 small parts a second, it rose from 115 to 386 MiB in 14 rounds, and fell to 74 once the index had passed 8 MiB.
Only reads of the index counted towards releasing the free memory, and these rounds read mostly logs. Sorted bytes now
count too. In the same run it then stayed at 66 to 89 MiB, and the peak fell from 694 to 384 MiB.

## The rate of deletes

A delete list was sorted by generation and hash, so all 1,000 keys of a batch, and the next batches, were
charged to one prefix: 15,000 keys a second against its 3,500. Sorting by the end of the hash makes that
940 for each prefix. The adaptive rate is for a bucket that the store has not partitioned yet.

## Left alone

- **Expiring blobs in the pass that applies the changes.** It would save one of the two rewrites of the
  young shards. The incremental round at 100 million takes 1.8 times as long as at 1 million on 9 busy
  cores, and 1.3 times on 32 idle ones, against a target of 1.5. This is the next thing to try.
- **A daily round that recounts refs but trusts the blob table.** It would read almost no manifest, but
  would no longer correct that table or notice an unreadable manifest.
- **Listing while the chunk table is merged.** One uses the I/O threads and the other the workers, so it
  would save about an eighth of a full round.

## Wrong guesses

- *A run's index node identifies it.* It holds names and sizes, but not the keys of the leaves' packs, so
  two members with the same part names had equal ones, and a full round counted one run twice. The
  comparison with an incremental round disagreed in one simulator seed of 500.
- *A refused delete is a key in the reply's error list.* Amazon S3 reports a locked key as
  `AccessDenied`, which the client turns into an error of the whole call. That list stayed at the head
  of the queue, and no later garbage was deleted. A list that was refused in the other way still
  suspended the sweep of log and index objects, and kept the history in `pool/state` from being
  trimmed. A refused list is now repeated once per generation, and a full round replaces it.
- *Stopped readers make a cheaper benchmark of the same thing.* They never drop their refs, so no old
  part dies, and the incremental round skips its only cost that grows. They suit the full round only.
- *The readers' share of the CPU does not matter.* On 8 cores, the insert p99 at 30 million blobs was
  359 ms in the full round and 1,089 ms in the incremental ones. With the readers at a low priority, as
  if they had their own machines, it was 300 and 314 ms, against 298 ms without the collector.
- *A running writer shows the filters' memory.* The growth of a writer's resident set was 4 to 5 bytes
  per entry at 10 million blobs, because the buffers of the download stayed in the process, and then
  negative, because releasing them also released older garbage. The benchmark now restarts the writer.
- *Entries of unmerged runs explain a growth of 3.5 bytes per blob at 10 million.* They are only 7% of
  the index. At 1 million blobs, whose filters take 2 MB, the writer also grew by 20 MiB (with tcmalloc),
  so the excess does not scale with the pool. At 100 million the growth was 2.02 bytes per entry.
- *The chunk hashes of a synthetic pool can be random.* A large chunk is a whole blob and has its hash,
  which zstd stores once. Independent hashes made the chunk runs nearly twice as large.
