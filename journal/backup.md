# Backup

`gc pause` followed by `s5cmd sync` gave a copy in which 5 of 100 parts were unreadable: the tool lists
blobs before it copies heads. None of the options below was timed; they were compared by reasoning.

## Which objects to copy

| Option | Verdict |
|---|---|
| Mirror a listing of the pool | Rejected: the protocol allows a listing to omit keys, and an omitted blob would be lost. |
| Read every manifest | Rejected: one GET per part in every run. |
| Compare the index's shards with those of the previous run | Rejected: it saves the listing, but the index has blobs that a write in progress has only named, so it does not say what the copy has. An interrupted run would need a log of its own. |
| Update a private copy of the index, and list the target | Chosen. It reuses the collector's builder. An omitted key is only copied again, and resuming needs no state. It costs one LIST per 1,000 blobs. |

## Publishing

Heads are separate keys, so a run that is killed between two of them would leave a follower ahead of its
source. The heads therefore travel inside `pool/state`, each with the ETag that it replaces, and any process
that opens the copy finishes the installation. The conditions make a late or repeated installation harmless.

## Holding the collector

Registering the backup as a member would stop the generation, and with it log trimming, for hours. A hold on
the delete lists leaves the rounds running. Safety does not depend on it: if it expires, the run finds an
object missing and is not published.

The first version used the collector's request timeout of half a TTL, and failed in a 40 s storm.
