"""What the pool promises, in the form in which a history can contradict it."""

from dataclasses import dataclass
from enum import Enum


class Promise(Enum):
    DURABILITY = (
        "1: a read on the writer, or on a follower with min_position or after a recovery, reflects "
        "every acknowledged write"
    )
    COLD_RESTART = (
        "1, 3: after all members restart with empty disks, each serves every byte of everything "
        "that was acknowledged or shown, although the collector has run"
    )
    INTEGRITY = "1, 3: fsck finds no missing or damaged object, during a run and after it"
    RECLAMATION = (
        "1: once every ref is dropped, ordinary rounds delete every segment, index object and blob "
        "that a ref has named; only a late or unlisted upload needs a full round"
    )
    REPAIR = "1: damage gives `corrupt`, and after `repair` only the lost parts are missing"
    COPY_ISOLATION = "1: a copy of the pool shares no blob and no later write with the original"
    FENCING = "2: a write that a later epoch lacks is never visible, on any member, at any time"
    LATE_WRITE_IS_VOID = "2: a write that the store applies after the lease lapsed is never visible"
    SINGLE_WRITER = "2: an epoch has one process, and none is live once a later epoch has been"
    HANDOVER = "2: a table's writer accepts its writes, and a former writer commits none"
    MUTATION_ISOLATION = "3: a mutation commits only if its base has the content that it read"
    NAME_CONFLICT = "3: no member chooses between two live origins' contents of one name"
    CONVERGENCE = "3: followers have the parts of a source that was re-created or restored"
    DURABLE_FOLLOW_RULES = "3: changed follow rules outlast a restart with the old flags"
    ATOMICITY = "3, 4: a read equals one version of the table: whole transactions, the right bytes"
    MONOTONIC_READS = "3: a member never shows a version older than one that it has shown"
    REFUSED_WRITE_HAS_NO_EFFECT = "4: a write refused with an error of no effect is never visible"
    EXPLICIT_ERRORS = "4: a valid request fails only with a documented transient error"
    EXPLICIT_REPLIES = "4: a running, reachable process replies to each request, in full"
    RECOVERY = (
        "4: within 30 s after faults end, every member is live, has caught up with its sources, "
        "and serves writes and reads through both interfaces"
    )
    NO_REMEMBERED_ERROR = "4: no request fails later than 30 s after faults end"
    NO_RESTART = "4: no process exits"
    BOUNDED_WORK = "4: resynchronizations, store requests and rounds stay within their limits"
    COVERAGE = (
        "the run is conclusive: each fault fired, and blobs were read, repacked and collected"
    )


@dataclass(frozen=True)
class Violation:
    promise: Promise
    evidence: str

    def __str__(self) -> str:
        return f"{self.promise.name}: {self.evidence}\n  violates {self.promise.value}"
