"""Samples this machine's CPU, pressure, network, disks, processes, member and ClickHouse.

Prints JSON lines, until it is killed. Each has the Unix `time`, and only the values that have
changed since the previous line. $BLOBPOOL_TOKEN is the member's token.
"""

import argparse
import json
import os
import re
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

import psutil
import urllib3

Values = dict[str, float]

READINESS_INTERVAL_SECONDS = 0.2
REQUEST_TIMEOUT_SECONDS = 2
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
# Histograms and the metrics of single tables would be most of the output.
OMITTED_METRICS = re.compile(r"_bucket\{|table_lag_seconds|_info\{|_timestamp_|lease_margin")
CLICKHOUSE_EVENTS = (
    "Query$|^(Merged|Inserted)Rows$|^Merge$|QueryTimeMicro|^Disk.*Micro|PartsLock.*Micro"
    "|^MergeTotalMilli|^LoadedDataParts|^DelayedInserts|^ContextLockWait|^RWLock.*Milli"
)

_connections = urllib3.PoolManager(maxsize=4, timeout=REQUEST_TIMEOUT_SECONDS, retries=False)


def fetch_page(url: str, **options: object) -> str | None:
    """Returns None unless the reply has the status 200."""
    with suppress(urllib3.exceptions.HTTPError):
        response = _connections.request("GET", url, **options)  # type: ignore[arg-type]
        if response.status == 200:
            return response.data.decode()
    return None


def sample_kernel() -> Values:
    cpu_times, disk = psutil.cpu_times(), psutil.disk_io_counters(perdisk=True)
    values = {f"cpu.{state}_s": getattr(cpu_times, state) for state in CPU_STATES}
    values["cpu.count"] = psutil.cpu_count() or 0
    values["memory.available_mb"] = psutil.virtual_memory().available // 10**6
    for path in Path("/proc/pressure").glob("*"):
        with suppress(OSError):
            for extent, total in re.findall(r"(\w+) .* total=(\d+)", path.read_text()):
                values[f"pressure.{path.name}.{extent}_s"] = int(total) / 1e6
    for name, interface in psutil.net_io_counters(pernic=True).items():
        values[f"network.{name}.sent_mb"] = interface.bytes_sent / 1e6
        values[f"network.{name}.received_mb"] = interface.bytes_recv / 1e6
    for name, counters in disk.items():
        values[f"disk.{name}.read_mb"] = counters.read_bytes / 1e6
        values[f"disk.{name}.written_mb"] = counters.write_bytes / 1e6
        values[f"disk.{name}.busy_s"] = counters.busy_time / 1e3
    return values


class ProcessSampler:
    """Sums the processes whose command line matches each of `patterns`, and their threads by name.

    A thread's time counts for the name that it has when it is sampled.
    """

    def __init__(self, patterns: dict[str, str]) -> None:
        self._patterns = patterns
        self._previous_seconds: dict[tuple[int, str], float] = {}
        self._total_seconds = defaultdict[str, float](float)

    def sample_processes(self) -> Values:
        resident_mb = Counter[str]()
        for name, process in self._list_processes():
            with suppress(psutil.Error, OSError):
                resident_mb[f"process.{name}.resident_mb"] += process.memory_info().rss // 10**6
                times = process.cpu_times()
                self._add_increase(f"process.{name}.user_s", (process.pid, "user"), times.user)
                self._add_increase(f"process.{name}.system_s", (process.pid, "sys"), times.system)
                for thread_id in os.listdir(f"/proc/{process.pid}/task"):
                    with suppress(OSError):
                        self._sample_thread(name, process.pid, int(thread_id))
        return {**self._total_seconds, **resident_mb}

    def _list_processes(self) -> Iterator[tuple[str, psutil.Process]]:
        for process in psutil.process_iter(["cmdline"]):
            command = " ".join(process.info["cmdline"] or [])
            for name, pattern in self._patterns.items():
                if process.pid != os.getpid() and re.search(pattern, command):
                    yield name, process

    def _sample_thread(self, process_name: str, process_id: int, thread_id: int) -> None:
        with open(f"/proc/{process_id}/task/{thread_id}/schedstat", "rb", buffering=0) as file:
            running, runnable = (int(field) / 1e9 for field in file.read().split()[:2])
        if running == self._previous_seconds.get((thread_id, "running")):
            return
        name = Path(f"/proc/{process_id}/task/{thread_id}/comm").read_text().rstrip("0123456789-\n")
        prefix = f"thread.{process_name}.{name}"
        self._add_increase(f"{prefix}.running_s", (thread_id, "running"), running)
        self._add_increase(f"{prefix}.runnable_s", (thread_id, "runnable"), runnable)

    def _add_increase(self, name: str, source: tuple[int, str], seconds: float) -> None:
        increase = seconds - self._previous_seconds.get(source, 0)
        self._total_seconds[name] += max(0, increase)
        self._previous_seconds[source] = seconds


def sample_member(url: str) -> Values:
    headers = {"Authorization": f"Bearer {os.environ['BLOBPOOL_TOKEN']}"}
    page = fetch_page(f"{url}/metrics", headers=headers) or ""
    return {
        "member." + name.replace('"', ""): float(value)
        for name, value in re.findall(r"(?m)^blobpool_(.+) (\S+)$", page)
        if not OMITTED_METRICS.search(name)
    }


def sample_clickhouse(url: str) -> Values:
    query = f"SELECT event, value FROM system.events WHERE match(event, '{CLICKHOUSE_EVENTS}')"
    page = fetch_page(url, fields={"query": query}) or ""
    return {f"clickhouse.{name}": int(value) for name, value in re.findall(r"(\w+)\t(\d+)", page)}


def sample_readiness(url: str, check: str) -> Values:
    return {f"ready.{check}": int(fetch_page(f"{url}/readyz?{check}") is not None)}


def print_changes(sample_values: Callable[[], Values], interval: float) -> None:
    previous: Values = {}
    while True:
        values = {name: round(value, 2) for name, value in sample_values().items()}
        if changes := {name: one for name, one in values.items() if one != previous.get(name)}:
            line = json.dumps({"time": round(time.time(), 2), **changes}, separators=(",", ":"))
            print(f"{line}\n", end="", flush=True)
        previous |= values
        time.sleep(interval - time.time() % interval)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interval", type=float, default=2, help="in seconds")
    parser.add_argument("--process", action="append", default=[], metavar="NAME=REGEX")
    parser.add_argument("--member", metavar="URL")
    parser.add_argument("--readiness", action="append", default=[], help="a query of /readyz")
    parser.add_argument("--clickhouse", metavar="URL")
    options = parser.parse_args()
    if options.readiness and not options.member:
        parser.error("--readiness requires --member")
    processes = ProcessSampler(dict(one.split("=", 1) for one in options.process))
    sources = [(sample_kernel, options.interval), (processes.sample_processes, options.interval)]
    if options.member:
        sources.append((partial(sample_member, options.member), options.interval))
    if options.clickhouse:
        sources.append((partial(sample_clickhouse, options.clickhouse), options.interval))
    for check in options.readiness:
        sample_check = partial(sample_readiness, options.member, check)
        sources.append((sample_check, READINESS_INTERVAL_SECONDS))
    # Each source has a thread, so that a request's timeout delays no other source.
    for source in sources:
        threading.Thread(target=print_changes, args=source).start()


if __name__ == "__main__":
    main()
