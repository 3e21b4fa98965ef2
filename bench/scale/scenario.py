"""The state that the phases share, and their waits."""

import argparse
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass

from harness import Emulator, wait_until
from harness.clickhouse import ClickHouseError
from harness.clickhouse_fleet import Fleet, Server
from scale.counters import Report, count_fuse_calls, count_pending_tables, is_ready
from scale.dataset import Dataset, count_rows

START_TIMEOUT_SECONDS = 900
# Longer than the interval of the schema agent's audit.
_IDLE_SECONDS = 6
_MAX_IDLE_CALL_COUNT = 100
_MAX_IDLE_CHECK_COUNT = 10
_POLL_SECONDS = 0.2


@dataclass
class Scenario:
    fleet: Fleet
    dataset: Dataset
    writer: Server
    reader: Server
    options: argparse.Namespace

    @property
    def emulator(self) -> Emulator:
        return self.fleet.cluster.emulator

    def format_readiness_query(self, server: Server) -> str:
        return "read" if server is self.reader else "write=d.t0"

    def ensure_servers_running(self) -> None:
        def start_server(server: Server) -> None:
            server.restart_with_member()
            wait_until(
                lambda: is_ready(server, self.format_readiness_query(server)),
                f"{server} is ready",
                timeout=START_TIMEOUT_SECONDS,
            )

        # The writer is first, because a successor replaces a writer that is not running.
        for server in (self.writer, self.reader):
            if not server.is_running():
                start_server(server)

    def time_until(
        self, condition: Callable[[], object], start_time: float, interval: float = 0.1
    ) -> float | None:
        """Returns the seconds from `start_time` until `condition` is true, or None on timeout."""
        while time.monotonic() < start_time + self.options.timeout:
            with suppress(ClickHouseError):
                if condition():
                    return time.monotonic() - start_time
            time.sleep(interval)
        return None

    def measure_lag(self, table: str) -> float | None:
        """Returns the seconds until the reader has the writer's row count of `table`."""
        start_time, row_count = time.monotonic(), count_rows(self.writer, table)
        return self.time_until(
            lambda: count_rows(self.reader, table) == row_count, start_time, interval=0.02
        )

    def wait_until_reader_is_idle(self) -> None:
        for _ in range(_MAX_IDLE_CHECK_COUNT):
            initial_count = count_fuse_calls(self.reader)
            time.sleep(_IDLE_SECONDS)
            if count_fuse_calls(self.reader) - initial_count < _MAX_IDLE_CALL_COUNT:
                return


@dataclass
class Unreadiness:
    total_seconds: float = 0
    last_time: float = 0


@contextmanager
def _poll_in_background(poll: Callable[[], None]) -> Iterator[None]:
    is_stopped = threading.Event()

    def run_polls() -> None:
        while not is_stopped.wait(_POLL_SECONDS):
            poll()

    poller = threading.Thread(target=run_polls)
    poller.start()
    try:
        yield
    finally:
        is_stopped.set()
        poller.join()


@contextmanager
def monitor_readiness(server: Server) -> Iterator[Unreadiness]:
    """Polls /readyz?read during the block, and updates the yielded object."""
    unreadiness, previous_time = Unreadiness(), time.monotonic()

    def poll_readiness() -> None:
        nonlocal previous_time
        if not is_ready(server):
            unreadiness.last_time = time.monotonic()
            unreadiness.total_seconds += unreadiness.last_time - previous_time
        previous_time = time.monotonic()

    with _poll_in_background(poll_readiness):
        yield unreadiness


@contextmanager
def monitor_table_loads(server: Server, table_count: int) -> Iterator[Report]:
    """Reports when the schema agent began to load all tables, and when it had 50% and 90%."""
    report: Report = {}
    start_time = time.monotonic()

    def poll_pending_count() -> None:
        pending_count, seconds = count_pending_tables(server), time.monotonic() - start_time
        for percent in (50, 90):
            if 100 * pending_count > (100 - percent) * table_count:
                report.setdefault("loads_begun_s", seconds)
                report[f"tables_p{percent}_s"] = seconds

    with _poll_in_background(poll_pending_count):
        yield report
