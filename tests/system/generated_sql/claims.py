"""Reader-writer locks on partitions, which keep concurrent operations on different keys."""

import threading
from dataclasses import dataclass


@dataclass(eq=False)
class Claim:
    partitions: tuple[int, ...]
    is_exclusive: bool

    def conflicts_with(self, other: "Claim") -> bool:
        is_overlapping = not set(self.partitions).isdisjoint(other.partitions)
        return is_overlapping and (self.is_exclusive or other.is_exclusive)


class ClaimSet:
    def __init__(self) -> None:
        self._claims: list[Claim] = []
        self._condition = threading.Condition()

    def acquire_claim(self, claim: Claim, timeout: float, max_claim_count: int = 1) -> bool:
        """Waits until no claim conflicts, and there are fewer than `max_claim_count`."""

        def is_available() -> bool:
            has_conflict = any(map(claim.conflicts_with, self._claims))
            return not has_conflict and len(self._claims) < max_claim_count

        with self._condition:
            if is_acquired := self._condition.wait_for(is_available, timeout):
                self._claims.append(claim)
        return is_acquired

    def release_claim(self, claim: Claim) -> None:
        with self._condition:
            self._claims.remove(claim)
            self._condition.notify_all()

    def add_claim(self, claim: Claim) -> None:
        """Blocks new claims that conflict with `claim`, without waiting for the existing ones."""
        with self._condition:
            self._claims.append(claim)

    def list_other_claims(self, claim: Claim) -> list[Claim]:
        with self._condition:
            return [other for other in self._claims if other is not claim]
