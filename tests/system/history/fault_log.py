"""Faults that another program injects, and announces by appending lines to a file.

    UNIX_TIME begin NAME EFFECT MEMBER...
    UNIX_TIME end

Faults do not overlap. A fault has fired if each MEMBER's status shows the EFFECT:

    remount     a later epoch, with every request answered
    disconnect  a later epoch; requests may end without a reply
    peer_loss   a source without a peer connection
    clock_skew  a calendar time that has jumped by over a minute
"""

import time
from collections.abc import Callable
from pathlib import Path

from history.records import Fault, History, StatusSample

MIN_CLOCK_SKEW_SECONDS = 60
POLL_INTERVAL_SECONDS = 0.05


class FaultLog:
    def __init__(self, path: Path, history: History) -> None:
        self._path = path
        self._history = history
        self._line_count = 0

    def has_next_fault(self) -> bool:
        return len(self._read_lines()) > self._line_count

    def wait_for_fault(self) -> Callable[[], Fault]:
        """Returns when the next fault has ended, with a function to call after the recovery."""
        started_at, (name, effect, *members) = self._wait_for_line("begin")
        ended_at, _ = self._wait_for_line("end")
        return lambda: Fault(
            " ".join([name, *members] if len(members) <= 3 else [name]),
            started_at,
            ended_at,
            all(self._shows_effect(member, effect, started_at) for member in members),
            tuple(members) if effect == "disconnect" else (),
        )

    def _read_lines(self) -> list[str]:
        return self._path.read_text().split("\n")[:-1] if self._path.exists() else []

    def _wait_for_line(self, expected_keyword: str) -> tuple[float, list[str]]:
        """Returns the line's time on the history's clock, and its arguments."""
        while not self.has_next_fault():
            time.sleep(POLL_INTERVAL_SECONDS)
        unix_time, keyword, *arguments = self._read_lines()[self._line_count].split()
        self._line_count += 1
        if keyword != expected_keyword:
            raise ValueError(f"{self._path}:{self._line_count}: {keyword=}, {expected_keyword=}")
        return float(unix_time) - time.time() + time.monotonic(), arguments

    def _shows_effect(self, member: str, effect: str, started_at: float) -> bool:
        earlier: list[StatusSample] = []
        later: list[StatusSample] = []
        for sample in self._history.status_samples:
            if sample.state == "live" and sample.exchange.member == member:
                (earlier if sample.exchange.ended_at < started_at else later).append(sample)
        match effect:
            case "remount" | "disconnect":
                epoch = max(sample.epoch for sample in earlier)
                return any(sample.epoch > epoch for sample in later)
            case "peer_loss":
                return any(False in sample.peer_connections.values() for sample in later)
            case "clock_skew":
                jumps = (sample.clock_offset - earlier[-1].clock_offset for sample in later)
                return any(abs(jump) > MIN_CLOCK_SKEW_SECONDS for jump in jumps)
        raise ValueError(f"{self._path}: unknown {effect=}")
