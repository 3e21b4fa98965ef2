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

## Verifying the source

The first version checked only the transfer, so it published a blob with a flipped bit. The key of a pack over 256 KiB
is a hash of its chunks' hashes, so only manifests can verify it. These options were not timed either.

| Option | Verdict |
|---|---|
| `fsck --deep` of the copy before publishing | Rejected: every run would read the whole pool. |
| Compare the checksum that CopyObject returns | Rejected: the damaged object is then already in the copy, perhaps over a good one, and after a crash the next run takes it for verified. |
| Verify first: combine the manifests' CRC-32Cs, and compare them with a HEAD or a download | Chosen. Whatever the copy has was verified, so resuming still needs no state. It costs a GET per new part and a HEAD per new blob. |

Nothing maps a blob to its manifests, but the index has the bytes that they use in it. If the manifests that lie in missing
blobs add up to that, no other manifest needs to be read.
