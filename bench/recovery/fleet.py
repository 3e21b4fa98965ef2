"""The fleet that every scenario measures, and how it is observed."""

import re
import threading
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import urllib3
from data_path.measurement import Report, get_peak_memory_mib

from blobpool import TransientError
from harness import Cluster, Member, make_part_files, map_in_parallel, restart_members, wait_until

WRITER_NAMES = [f"writer-{index}" for index in range(4)]
READER_COUNT = 20
TABLE_COUNT = 1500
POLL_INTERVAL_SECONDS = 0.05

Scenario = Callable[[Path], Report]


def sum_metric(member: Member, name: str) -> float:
    """Returns the sum of a metric's samples, or 0 if the member does not answer."""
    try:
        text = urllib3.request("GET", f"{member.url}/metrics", timeout=5, retries=False).data
    except urllib3.exceptions.HTTPError:
        return 0
    return sum(map(float, re.findall(rf"^blobpool_{name}\b\S* (\S+)$", text.decode(), re.M)))


@contextmanager
def repeat_in_background(
    function: Callable[[], object], interval: float, thread_count: int = 1
) -> Iterator[None]:
    """Calls `function` repeatedly for the duration of the block."""
    is_stopping = threading.Event()

    def repeat_function() -> None:
        while not is_stopping.wait(interval):
            function()

    with ThreadPoolExecutor(thread_count) as executor:
        calls = [executor.submit(repeat_function) for _ in range(thread_count)]
        try:
            yield
        finally:
            is_stopping.set()
        for call in calls:
            call.result()


def wait_until_loaded(member: Member) -> None:
    def is_loaded() -> bool:
        status = member.poll_status()
        return bool(status and status.state == "live" and status.table_count >= TABLE_COUNT)

    wait_until(is_loaded, f"{member} is live", interval=POLL_INTERVAL_SECONDS)


def write_and_read(member: Member, table_index: int) -> None:
    """Returns once `member` has acknowledged an insert and served a file that it has not cached."""
    part = uuid.uuid4().hex
    table = f"static-{table_index}"
    expected_bytes = make_part_files(table)["c0.bin"]

    def try_operations() -> bool:
        try:
            client.insert_part(f"probe-{member.name}", part, make_part_files(part))
            if client.read_file(table, "part", "c0.bin") != expected_bytes:
                raise AssertionError(f"{member} returned wrong bytes for table={table}")
        except TransientError:
            return False
        return True

    with member.make_client(retry_timeout=0) as client:
        wait_until(try_operations, f"{member} serves requests", interval=POLL_INTERVAL_SECONDS)


@dataclass
class Fleet:
    """Every member follows every writer."""

    cluster: Cluster
    writers: list[Member]
    readers: list[Member]

    @property
    def members(self) -> list[Member]:
        return self.writers + self.readers

    def sum_metric(self, name: str) -> float:
        return sum(map_in_parallel(lambda member: sum_metric(member, name), self.members))

    def count_store_requests(self) -> int:
        return int(sum(self.cluster.emulator.get_statistics()["requests"].values()))

    def measure_recovery(self) -> Report:
        """Returns the seconds from now until the worst member is live, and until it has served."""
        start_time = time.monotonic()

        def measure_member(index: int) -> tuple[float, float]:
            wait_until_loaded(self.members[index])
            live_seconds = time.monotonic() - start_time
            write_and_read(self.members[index], index + 1)
            return live_seconds, time.monotonic() - start_time

        times = map_in_parallel(measure_member, range(len(self.members)))
        return {
            "live_seconds": max(live for live, _ in times),
            "recovery_seconds": max(served for _, served in times),
        }

    def summarize_health(self) -> Report:
        return {
            "lapse_count": self.sum_metric("lease_lapses_total"),
            "peak_memory_mib": max(map(get_peak_memory_mib, self.members)),
        }


def create_follower(cluster: Cluster, name: str, arguments: Sequence[str] = ()) -> Member:
    sources = [source for source in WRITER_NAMES if source != name]
    return cluster.create_member(name, follow=sources, arguments=arguments)


@contextmanager
def start_fleet(
    directory: Path,
    *,
    is_persistent: bool = False,
    emulator_arguments: Sequence[str] = (),
    prepare_writer: Callable[[Member], None] = lambda _: None,
) -> Iterator[Fleet]:
    with Cluster(
        directory, latency="s3", is_persistent=is_persistent, emulator_arguments=emulator_arguments
    ) as cluster:
        writers = [create_follower(cluster, name) for name in WRITER_NAMES]
        readers = [create_follower(cluster, f"reader-{index}") for index in range(READER_COUNT)]
        for writer in writers:
            prepare_writer(writer)
        restart_members(writers + readers)

        def insert_table(index: int) -> None:
            table = f"static-{index}"
            writers[index % len(writers)].client.insert_part(table, "part", make_part_files(table))

        map_in_parallel(insert_table, range(TABLE_COUNT), thread_count=96)
        map_in_parallel(wait_until_loaded, writers + readers)
        yield Fleet(cluster, writers, readers)
